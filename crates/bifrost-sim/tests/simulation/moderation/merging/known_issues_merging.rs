//! Open bugs of the merge and of outcomes. Each test fails once its bug is fixed.

use super::*;

const AUTHOR: usize = 2;

#[test]
#[should_panic(expected = "known issue: a disk loss undoes an offline dismissal")]
fn offline_dismissal_outlasts_a_disk_loss() {
    let mut config = SimulationConfig::with_roles(1, 2, 8, 0).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = start_community(config);
    simulation.partition(&[LEFT.to_vec(), RIGHT.to_vec()]);
    let edit = set_title(&mut simulation, AUTHOR, "Left");
    set_title(&mut simulation, 6, "Right");
    heal_partition(&mut simulation);
    simulation.partition(&[vec![AUTHOR], vec![0, 1, 3, 4, 5, 6, 7, 8, 9]]);
    (simulation.call(AUTHOR, |peer| peer.dismiss_conflict(&edit.id()))).unwrap();
    simulation.wipe(AUTHOR);
    simulation.heal();
    simulation.start(AUTHOR);
    simulation.run_for(seconds(300));
    let ids = list_own_ids(&simulation, AUTHOR, EditFilter::Conflict);

    assert!(
        ids.is_empty(),
        "known issue: a disk loss undoes an offline dismissal"
    );
}
