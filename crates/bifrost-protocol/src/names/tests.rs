use super::*;
use crate::fixture::{Fixture, GUEST, MEMBER, OWNER};
use crate::message::Message;

fn deliver_messages(sender: &mut Fixture<Names>, receiver: &mut Fixture<Names>, link: LinkId) {
    for (_, message) in sender.run_until_idle() {
        if let Message::Names(message) = message {
            receiver
                .component
                .handle_message(&mut receiver.context, link, message)
                .unwrap();
        }
    }
}

#[test]
fn neighbor_pulls_an_announced_nickname() {
    let mut member = Fixture::new(MEMBER, Names::default());
    let mut owner = Fixture::new(OWNER, Names::default());
    let (owner_link, member_link) = (member.add_link(OWNER), owner.add_link(MEMBER));
    member
        .component
        .set_nickname(&mut member.context, "editor".into())
        .unwrap();
    member
        .component
        .add_names_link(&mut member.context, owner_link);
    deliver_messages(&mut member, &mut owner, member_link);

    assert_eq!(
        owner.advance_to_next_timer(),
        Some(Timer::Names(NamesTimer::Pull))
    );
    owner
        .component
        .handle_timer(&mut owner.context, NamesTimer::Pull);
    deliver_messages(&mut owner, &mut member, owner_link);
    deliver_messages(&mut member, &mut owner, member_link);
    owner.run_until_idle();

    let nickname = read_nickname(&*owner.context.reader, &member.context.peer_id());
    assert_eq!(nickname.unwrap().payload.text, "editor");
}

#[test]
fn guest_cannot_set_a_nickname() {
    let mut guest = Fixture::new(GUEST, Names::default());
    let result = guest
        .component
        .set_nickname(&mut guest.context, "guest".into());
    assert_eq!(result, Err(SubmitError::NotMember));
}
