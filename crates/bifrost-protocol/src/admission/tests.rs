use super::*;
use crate::fixture::{Fixture, GUEST, MEMBER};
use crate::message::{Message, shorten_id};
use crate::packing::AddressedEdit;

#[test]
fn member_endorses_a_guests_edit_only_when_ready() {
    for is_ready in [false, true] {
        let mut fixture = Fixture::new(MEMBER, Admission::default());
        fixture.context.status.is_ready = is_ready;
        let route = PeerRoute::from_link(fixture.add_link(GUEST));
        let edit = fixture.sign_edit(GUEST, None, "pending");
        let token_count = fixture.context.get_allowance_status().available_tokens;
        let request = EndorsementMessage::Request {
            id: shorten_id(&edit.id()),
            edit: Box::new(AddressedEdit::pack_whole(&edit)),
            is_from_attack: false,
        };
        fixture
            .component
            .handle_endorsement_message(&mut fixture.context, &route, request)
            .unwrap();

        let is_published = fixture.run_until_idle().iter().any(|(_, message)| {
            matches!(
                message,
                Message::Admission(AdmissionMessage::Endorsement(EndorsementMessage::Answer(
                    _,
                    Answer::Published
                )))
            )
        });
        let winner = fixture.context.reader.get_winner(edit.key()).unwrap();
        let spent_count = token_count - fixture.context.get_allowance_status().available_tokens;
        assert_eq!(
            [is_published, winner.is_some(), spent_count == 1],
            [is_ready; 3]
        );
    }
}

#[test]
fn guest_takes_an_attack_notice_only_from_a_member() {
    let mut fixture = Fixture::new(GUEST, Admission::default());
    for (sender, expected) in [(GUEST + 1, false), (MEMBER, true)] {
        let link = fixture.add_link(sender);
        fixture
            .component
            .handle_message(&mut fixture.context, link, AdmissionMessage::AttackNotice)
            .unwrap();
        assert_eq!(fixture.context.is_attack_reported(), expected);
    }
}
