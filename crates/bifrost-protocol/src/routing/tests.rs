use bifrost_record::Edit;

use super::*;
use crate::SourceRoute;
use crate::fixture::{Fixture, GUEST, MEMBER, OWNER};
use crate::message::Message;
use crate::message::admission::EndorsementMessage;
use crate::message::moderation::ModerationMessage;
use crate::message::routing::MAX_SEARCH_KEYS;
use crate::packing::AddressedEdit;

fn deliver_messages(sender: &mut Fixture<Routing>, receiver: &mut Fixture<Routing>, link: LinkId) {
    for (_, message) in sender.run_until_idle() {
        if let Message::Routing(message) = message {
            receiver
                .component
                .handle_message(&mut receiver.context, link, message)
                .unwrap();
        }
    }
}

#[test]
fn search_finds_a_moderator_behind_a_relay() {
    let [mut guest, mut relay, mut owner] =
        [GUEST, MEMBER, OWNER].map(|key_seed| Fixture::new(key_seed, Routing::default()));
    let (guest_to_relay, relay_to_guest) = (guest.add_link(MEMBER), relay.add_link(GUEST));
    let (relay_to_owner, owner_to_relay) = (relay.add_link(OWNER), owner.add_link(MEMBER));

    guest
        .component
        .start_search(&mut guest.context, SearchTarget::Moderators, 0);
    deliver_messages(&mut guest, &mut relay, relay_to_guest);
    deliver_messages(&mut relay, &mut owner, owner_to_relay);
    deliver_messages(&mut owner, &mut relay, relay_to_owner);
    deliver_messages(&mut relay, &mut guest, guest_to_relay);

    let route = guest.context.find_route(&owner.context.peer_id()).unwrap();
    assert_eq!(
        (route.link, route.path),
        (guest_to_relay, vec![relay_to_owner.0])
    );
    assert!(matches!(
        guest.context.events.pop_front(),
        Some(PeerEvent::PeerReachable(_))
    ));
}

#[test]
fn search_for_too_many_keys_is_a_violation() {
    let mut fixture = Fixture::new(MEMBER, Routing::default());
    let link = fixture.add_link(GUEST);
    let search = RoutingMessage::Search {
        nonce: [0; 8],
        target: SearchTarget::KeyPrefixes(vec![[0; 4]; MAX_SEARCH_KEYS + 1]),
        budget: 0,
        return_path: Vec::new(),
    };
    assert!(
        fixture
            .component
            .handle_message(&mut fixture.context, link, search)
            .is_err()
    );
}

#[test]
fn relay_forwards_only_valid_signatures() {
    for is_valid in [true, false] {
        let mut relay = Fixture::new(MEMBER, Routing::default());
        let (source, destination) = (relay.add_link(GUEST), relay.add_link(OWNER));
        let mut edit = Edit::clone(&relay.sign_edit(GUEST, None, "routed"));
        edit.header.signature.0[1][0] ^= u8::from(!is_valid);
        let request = EndorsementMessage::Request {
            id: [0; 8],
            edit: Box::new(AddressedEdit::pack_whole(&edit)),
            is_from_attack: false,
        };
        for content in [
            RoutedContent::Endorsement(request),
            RoutedContent::Moderation(ModerationMessage::Submit(Box::new(edit))),
        ] {
            let route = SourceRoute::new(vec![destination.0]);
            let result = relay.component.handle_message(
                &mut relay.context,
                source,
                RoutingMessage::Forward { route, content },
            );
            assert_eq!(result.is_ok(), is_valid);
            assert_eq!(relay.run_until_idle().len(), usize::from(is_valid));
        }
    }
}
