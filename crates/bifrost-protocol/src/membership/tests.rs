use std::net::SocketAddr;
use std::time::Duration;

use super::*;
use crate::fixture::{Fixture, GUEST, MEMBER, OWNER, create_identity};
use crate::message::Message;
use crate::runtime::Timer;

/// Reports an inbound link from the peer with `key_seed`, and returns whether it stays open.
fn open_link(fixture: &mut Fixture<Membership>, link: LinkId, key_seed: u8) -> bool {
    let peer = create_identity(key_seed).peer_id();
    let address = SocketAddr::from(([127, 0, 0, 1], 1000 + link.0 as u16));
    let Fixture { component, context } = fixture;
    component.open_link(
        context,
        link,
        peer,
        address,
        true,
        Duration::from_millis(10),
    );
    context.links.contains_key(&link)
}

#[test]
fn new_link_of_a_key_replaces_its_old_one() {
    let mut fixture = Fixture::new(MEMBER, Membership::default());
    for link in [LinkId(1), LinkId(2)] {
        assert!(open_link(&mut fixture, link, OWNER));
    }
    assert_eq!(fixture.context.list_link_ids(), [LinkId(2)]);
}

#[test]
fn banned_key_is_refused_at_any_address_until_the_ban_expires() {
    let mut fixture = Fixture::new(MEMBER, Membership::default());
    assert!(open_link(&mut fixture, LinkId(1), GUEST));
    fixture
        .component
        .ban_neighbor(&mut fixture.context, LinkId(1), &Violation("test".into()));
    assert!(fixture.context.links.is_empty());
    assert!(!open_link(&mut fixture, LinkId(2), GUEST));
    fixture.context.now = fixture.context.now + Duration::from_secs(601);
    assert!(open_link(&mut fixture, LinkId(3), GUEST));
}

#[test]
fn silent_neighbor_gets_ten_pings_before_its_link_closes() {
    let mut fixture = Fixture::new(MEMBER, Membership::default());
    assert!(open_link(&mut fixture, LinkId(1), OWNER));
    while let Some(timer) = fixture.advance_to_next_timer() {
        if timer == Timer::Membership(MembershipTimer::Liveness) {
            fixture.component.check_liveness(&mut fixture.context);
        }
    }
    let messages = fixture.run_until_idle().into_iter();
    let pings = messages
        .filter(|(_, message)| matches!(message, Message::Membership(MembershipMessage::Ping)));
    assert_eq!(pings.count(), 10);
    assert!(fixture.context.links.is_empty());
}
