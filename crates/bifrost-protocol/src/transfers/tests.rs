use bifrost_reputation::Transfer;

use super::*;
use crate::events::PeerEvent;
use crate::fixture::{Fixture, GUEST, MEMBER, create_identity};

fn start_with_download(downloaded_bytes: u64) -> (Fixture<Transfers>, PeerId) {
    let mut fixture = Fixture::new(MEMBER, Transfers::default());
    let Fixture { component, context } = &mut fixture;
    component.start(context).unwrap();
    let partner = create_identity(GUEST).peer_id();
    let transfer = Transfer {
        partner,
        uploaded_bytes: 0,
        downloaded_bytes,
    };
    component.record_transfers(context, &[transfer]).unwrap();
    fixture.run_until_idle();
    (fixture, partner)
}

#[test]
fn uploader_is_listed_with_its_credit() {
    let (fixture, partner) = start_with_download(1000);
    let expected = CreditedGuest {
        peer_id: partner,
        credit_bytes: 500,
        first_hand_bytes: 1000,
    };
    assert_eq!(
        fixture
            .component
            .list_guests_by_credit(&fixture.context, 10),
        [expected]
    );
}

#[test]
fn spent_bytes_stay_spent_after_a_restart() {
    let (Fixture { mut context, .. }, partner) = start_with_download(1000);
    assert!(context.try_spend_received_bytes(&partner, 600));
    assert!(matches!(
        context.events.pop_back(),
        Some(PeerEvent::CreditSpent)
    ));

    Transfers::default().start(&mut context).unwrap();
    assert!(!context.try_spend_received_bytes(&partner, 600));
    assert!(context.try_spend_received_bytes(&partner, 400));
}
