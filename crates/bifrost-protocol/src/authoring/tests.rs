use super::*;
use crate::errors::SubmitError;
use crate::events::PeerEvent;
use crate::fixture::{Fixture, MEMBER, OWNER, VIDEO};

fn submit_synopsis(fixture: &mut Fixture<Authoring>) -> Result<VerifiedEdit, SubmitError> {
    let change = Change::Patch {
        title: None,
        tags: None,
        synopsis: Some("synopsis".into()),
    };
    fixture
        .component
        .submit_edit(&mut fixture.context, EditRequest::new(VIDEO, change))
}

#[test]
fn edit_that_loses_is_reapplied_on_the_winner() {
    let mut fixture = Fixture::new(MEMBER, Authoring::default());
    let base = fixture.add_winner(OWNER, None, "first title");
    let edit = submit_synopsis(&mut fixture).unwrap();
    fixture.context.events.clear();
    fixture.context.insert_test_winner(edit, 0);
    fixture.context.unix_ms += 1000;
    let winner = fixture.add_winner(OWNER, Some(&base), "second title");

    while let Some(Timer::Authoring(timer)) = fixture.advance_to_next_timer() {
        fixture.component.handle_timer(&mut fixture.context, timer);
        fixture.run_until_idle();
        if let Some(PeerEvent::OwnEditSigned(edit)) = fixture.context.events.pop_front() {
            assert_eq!(edit.parent(), Some(winner.id()));
            assert_eq!(
                [&edit.body.title, &edit.body.synopsis],
                ["second title", "synopsis"]
            );
            return;
        }
        assert!(fixture.context.now - fixture.context.started_at < Duration::from_secs(60));
    }
    panic!("no reapplication was signed");
}

#[test]
fn peer_that_has_never_been_ready_signs_no_edit() {
    let mut fixture = Fixture::new(MEMBER, Authoring::default());
    fixture.add_winner(OWNER, None, "title");
    fixture.context.status = Default::default();
    assert_eq!(submit_synopsis(&mut fixture), Err(SubmitError::Syncing));
    assert!(fixture.context.events.is_empty());
}
