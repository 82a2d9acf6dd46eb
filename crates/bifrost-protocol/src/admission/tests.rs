use bifrost_record::{EditDraft, EditKind};

use super::*;
use crate::fixture::{Fixture, GUEST, MEMBER, VIDEO, create_identity};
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

#[test]
fn member_endorses_the_step_of_a_guest_that_defers_any_number_of_floods() {
    for (step, expected) in [
        (1 << 16, true),
        (1 << 20, false),
        (1 << 24, true),
        (1 << 28, false),
        (1 << 32, true),
        (1 << 40, false),
    ] {
        let mut fixture = Fixture::new(MEMBER, Admission::default());
        fixture.context.status.is_ready = true;
        let route = PeerRoute::from_link(fixture.add_link(GUEST));
        let (guest, context) = (create_identity(GUEST), &fixture.context);
        let body = fixture.sign_edit(GUEST, None, "pending").body.clone();
        let mut draft =
            EditDraft::new(VIDEO, None, EditKind::Ordinary, body, context.unix_ms).unwrap();
        draft.basis = draft.basis.skip_edit_numbers(step - 1);
        let signing_context =
            (context.roles).get_signing_context(&guest.peer_id(), context.unix_ms);
        let edit = (guest.sign_draft(&context.community, draft, signing_context)).unwrap();
        let request = EndorsementMessage::Request {
            id: shorten_id(&edit.id()),
            edit: Box::new(AddressedEdit::pack_whole(&edit)),
            is_from_attack: false,
        };
        fixture
            .component
            .handle_endorsement_message(&mut fixture.context, &route, request)
            .unwrap();
        fixture.run_until_idle();
        let winner = fixture.context.reader.get_winner(edit.key()).unwrap();
        assert_eq!(winner.is_some(), expected, "step {step}");
    }
}
