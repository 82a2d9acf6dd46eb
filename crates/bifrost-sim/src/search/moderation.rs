//! The moderators' commands in a random scenario.

use bifrost_protocol::moderation::{ReviewFilter, RollbackRequest};
use bifrost_record::{Role, Target};
use rand::seq::IteratorRandom;

use super::scenario::Scenario;
use crate::START_UNIX_MS;

impl Scenario {
    /// Without `by_owner`, no moderator is appointed or removed.
    pub fn set_role(&mut self, by_owner: bool, target: usize, role: Role) {
        let key = self.simulation.get_peer_id(target);
        let issuer = if by_owner {
            Some(0)
        } else {
            self.choose_moderator()
        };
        let Some(issuer) = issuer.filter(|issuer| self.simulation.is_active(*issuer)) else {
            return;
        };
        if !by_owner
            && self
                .simulation
                .get_peer(issuer)
                .get_roles()
                .is_moderator(&key)
        {
            return;
        }
        let result = self
            .simulation
            .call(issuer, |peer| peer.set_role(key, role));
        self.log(format_args!(
            "peer {issuer} gives peer {target} the role {role:?}: {result:?}"
        ));
        if result.is_ok() {
            self.checker.record_role_change(key, role >= Role::Member);
        }
    }

    pub fn toggle_guest_allowance(&mut self) {
        let Some(issuer) = self.choose_moderator() else {
            return;
        };
        let target = Target::GuestAllowance;
        let result =
            self.simulation
                .call(issuer, |peer| match peer.get_roles().is_blocked(target) {
                    true => peer.unblock_target(target, ""),
                    false => peer.block_target(target, "spam"),
                });
        self.log(format_args!(
            "peer {issuer} toggles the guest allowance: {result:?}"
        ));
    }

    pub fn decide_review(&mut self, is_accepted: bool) {
        let Some(issuer) = self.choose_moderator() else {
            return;
        };
        let page =
            (self.simulation.get_peer(issuer)).list_review_queue(ReviewFilter::default(), 0, 10);
        if let Some(item) = page
            .into_iter()
            .flat_map(|page| page.items)
            .choose(&mut self.rng)
        {
            let id = item.edit.id();
            let result = self.simulation.call(issuer, |peer| {
                peer.decide_review(&id, is_accepted, "reviewed")
            });
            self.log(format_args!(
                "peer {issuer} reviews edit {id:?}: {result:?}"
            ));
        }
    }

    pub fn start_rollback(&mut self, target: usize, variant: usize) {
        let Some(issuer) = self.choose_moderator() else {
            return;
        };
        let key = self.simulation.get_peer_id(target);
        let request = RollbackRequest {
            targets: vec![match variant {
                0 => Target::GuestAllowance,
                _ => Target::Key(key),
            }],
            since_ms: START_UNIX_MS,
            reason: "vandalism".to_owned(),
            is_blocking: variant >= 2,
            trusts_timestamps: true,
            is_confirmed: true,
        };
        self.log(format_args!("peer {issuer} starts {request:?}"));
        if request.is_blocking {
            self.checker.record_role_change(key, false);
        }
        (self.simulation).call(issuer, |peer| peer.start_rollback(request, drop));
    }

    pub fn invite_peer(&mut self, target: usize) {
        let Some(issuer) = self.choose_moderator().filter(|_| target != 0) else {
            return;
        };
        if let Ok(invitation) = self
            .simulation
            .call(issuer, |peer| peer.create_invite(Role::Member, 1))
        {
            self.log(format_args!(
                "peer {issuer} invites peer {target}, which stops"
            ));
            self.simulation
                .configure(target, |_, ticket| ticket.invite = invitation.invite);
            self.simulation.stop(target);
            self.checker
                .record_role_change(self.simulation.get_peer_id(target), true);
        }
    }

    fn choose_moderator(&mut self) -> Option<usize> {
        (self.simulation.list_active_peers())
            .filter(|index| self.simulation.is_ready(*index))
            .filter(|index| self.simulation.get_peer(*index).check_moderator().is_ok())
            .choose(&mut self.rng)
    }
}
