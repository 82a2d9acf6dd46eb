//! Saved edits survive a rollback and its undo, with a fault of one peer during any step.

use bifrost_record::Target;

use super::merging::{add_tag, get_body, set_title};
use super::rollback::{make_rollback, start_rollback};
use super::*;

const MODERATOR: usize = 0;
const VANDAL: usize = 1;
const AUTHOR: usize = 2;
const OTHER_AUTHOR: usize = 3;
const GUEST: usize = 7;
const STEP_COUNT: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    FullDisk,
    Partition,
    RestoredBackup,
}

fn make_config(seed: u64) -> SimulationConfig {
    let mut config = SimulationConfig::with_roles(seed, 1, 6, 1).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    config
}

fn roll_back_vandal(simulation: &mut Simulation) -> bifrost_record::RecordId {
    let request = make_rollback(Target::Key(simulation.get_peer_id(VANDAL)), false);
    start_rollback(simulation, &request).unwrap()
}

fn wait_until_saved(simulation: &mut Simulation, author: usize, edit: &VerifiedEdit) {
    simulation.wait_until(seconds(60), "3 acknowledgements", |simulation| {
        let status = simulation.get_peer(author).get_custody_status(&edit.id());
        status.unwrap().acknowledged_by.len() >= 3
    });
}

/// An edit of `AUTHOR` loses to spam, which is rolled back and then reinstated. `AUTHOR` has `fault`
/// from the start of step `first_step` to the end of step `last_step`.
fn check_schedule(fault: Fault, first_step: usize, last_step: usize) {
    println!("{fault:?} during steps {first_step} to {last_step}");
    let simulation =
        &mut start_community(make_config((first_step * STEP_COUNT + last_step) as u64));
    simulation.partition(&[
        vec![VANDAL],
        Vec::from_iter((0..=GUEST).filter(|index| *index != VANDAL)),
    ]);
    for number in 0..6 {
        set_title(simulation, VANDAL, &format!("Spam {number}"));
        simulation.run_for(Duration::from_millis(50));
    }
    let edit = add_tag(simulation, AUTHOR, "first");
    wait_until_saved(simulation, AUTHOR, &edit);
    let (backup, mut rollback_id) = (simulation.take_snapshot(AUTHOR), None);
    for step in 0..STEP_COUNT {
        if step == 0 {
            simulation.heal();
        }
        match fault {
            _ if step != first_step => {}
            Fault::Kill | Fault::RestoredBackup => simulation.kill(AUTHOR),
            Fault::Pause => simulation.pause(AUTHOR),
            Fault::FullDisk => simulation.set_disk_full(AUTHOR, true),
            Fault::Partition => simulation.partition(&[
                vec![AUTHOR],
                Vec::from_iter((0..=GUEST).filter(|index| *index != AUTHOR)),
            ]),
        }
        match step {
            1 => rollback_id = Some(roll_back_vandal(simulation)),
            2 => drop(add_tag(simulation, OTHER_AUTHOR, "second")),
            3 => (simulation.call(MODERATOR, |peer| {
                peer.undo_revocation(&rollback_id.unwrap(), "")
            }))
            .unwrap(),
            4 => drop(add_tag(simulation, GUEST, "third")),
            _ => {}
        }
        simulation.run_for(seconds(40));
        let is_spam_shown = get_title(simulation, MODERATOR, 0) == "Spam 5";
        assert_eq!(is_spam_shown, !matches!(step, 1 | 2), "step {step}");
        match fault {
            _ if step != last_step => {}
            Fault::Kill => simulation.start(AUTHOR),
            Fault::Pause => simulation.resume(AUTHOR),
            Fault::FullDisk => simulation.set_disk_full(AUTHOR, false),
            Fault::Partition => simulation.heal(),
            Fault::RestoredBackup => {
                simulation.restore(AUTHOR, &backup);
                simulation.configure(AUTHOR, |config, _| config.sync.disk_marker = Some(2));
                simulation.start(AUTHOR);
            }
        }
    }
    simulation.wait_until(seconds(600), "all three tags on every peer", |simulation| {
        (0..=GUEST).all(|index| simulation.is_ready(index))
            && simulation.is_converged()
            && ["first", "second", "third"]
                .iter()
                .all(|tag| get_body(simulation, AUTHOR).tags.contains(&tag.to_string()))
    });
    assert_eq!(get_title(simulation, AUTHOR, 0), "Spam 5");
    assert_no_version_decreased(simulation);
}

fn check_all_schedules(fault: Fault) {
    for first_step in 0..STEP_COUNT {
        for last_step in first_step..STEP_COUNT {
            check_schedule(fault, first_step, last_step);
        }
    }
}

#[test]
fn changes_survive_an_undone_rollback_with_a_killed_author() {
    check_all_schedules(Fault::Kill);
}

#[test]
fn changes_survive_an_undone_rollback_with_a_paused_author() {
    check_all_schedules(Fault::Pause);
}

#[test]
fn changes_survive_an_undone_rollback_with_a_full_disk() {
    check_all_schedules(Fault::FullDisk);
}

#[test]
fn changes_survive_an_undone_rollback_with_a_partitioned_author() {
    check_all_schedules(Fault::Partition);
}

#[test]
fn changes_survive_an_undone_rollback_with_a_restored_backup() {
    check_all_schedules(Fault::RestoredBackup);
}
