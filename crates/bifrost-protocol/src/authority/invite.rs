//! Creating invites, and redeeming them for grants.
//!
//! An invite's secret is the seed of a key. The newcomer signs with that key, so peers that relay
//! the redemption learn nothing that they could use. Uses are the grants that name the invite: they
//! replicate, so not even an issuer that is restored from a backup miscounts.

use std::time::Duration;

use bifrost_record::{
    Identity, Invite, InviteId, Payload, PeerId, RecordKind, Role, Signed, Target, Ticket, decode,
    encode,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{AuthorityMessage, AuthorityTimer, CommandError, visit_metadata};
use crate::message::Violation;
use crate::message::routing::{RoutedContent, SearchTarget};
use crate::routes::Route;
use crate::runtime::Timer;
use crate::store::{StoreError, Table};
use crate::{Channel, Context};

/// The time between attempts is a quarter of the time since the start, within these bounds.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(400);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(15);

/// The messages between a newcomer and the issuer of its invite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InviteMessage {
    Redeem(Box<(Signed<InviteProof>, Signed<Redemption>)>),
    Refused(InviteRefusal),
}

/// The statement, signed with an invite's secret, that `member` may use the invite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InviteProof {
    pub invite_key: PeerId,
    pub member: PeerId,
}

/// A newcomer's consent. Without it, the holder of a leaked invite could attach another peer's key
/// to the invite, and a block of the invite would hit that peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Redemption {
    pub member: PeerId,
    pub invite: InviteId,
}

/// The reason why the issuer granted no membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum InviteRefusal {
    #[error("the issuer does not know this invite")]
    Unknown,
    #[error("the invite has no uses left")]
    Exhausted,
    #[error("the invite or this key is blocked")]
    Blocked,
    #[error("the issuer is no longer a moderator")]
    IssuerRemoved,
    #[error("a moderator has closed the invite")]
    Closed,
}

/// A member invite that this peer issued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteInfo {
    pub id: InviteId,
    pub max_uses: u32,
    pub created_at_ms: u64,
}

#[derive(Default)]
pub(super) struct RedemptionState {
    attempt_count: u32,
    refusal: Option<InviteRefusal>,
}

impl Payload for InviteProof {
    const KIND: RecordKind = RecordKind::InviteProof;
    const NAME: &'static str = "invite proof";

    fn get_signer(&self) -> PeerId {
        self.invite_key
    }
}

impl Payload for Redemption {
    const KIND: RecordKind = RecordKind::Redemption;
    const NAME: &'static str = "redemption";

    fn get_signer(&self) -> PeerId {
        self.member
    }
}

impl Context {
    /// Returns a ticket for `role`. A member ticket needs a moderator, and admits `uses` keys; it
    /// may be handed out once [`Self::run_when_durable`] confirms it. A guest ticket is the
    /// community's public ticket, and has no limit.
    pub fn create_invite(&mut self, role: Role, uses: u32) -> Result<Ticket, CommandError> {
        if uses == 0 {
            return Err(CommandError::InvalidArgument(
                "uses is 0; it must be at least 1".into(),
            ));
        }
        let invite = match role {
            Role::Guest => None,
            Role::Member => {
                if !self.roles.is_moderator(&self.peer_id()) {
                    return Err(CommandError::NotModerator);
                }
                let invite = Invite {
                    issuer: self.peer_id(),
                    secret: self.rng.random(),
                    grants_membership: true,
                };
                let info = InviteInfo {
                    id: invite.compute_id(),
                    max_uses: uses,
                    created_at_ms: self.unix_ms,
                };
                self.write_metadata(Table::Invites, &info.id.0, Some(encode(&info)));
                Some(invite)
            }
            _ => {
                return Err(CommandError::InvalidArgument(
                    "the role of an invite must be member or guest".into(),
                ));
            }
        };
        Ok(Ticket {
            charter: self.ticket.charter.clone(),
            addresses: self.list_ticket_addresses(),
            invite,
        })
    }

    /// Lists the member invites that this peer issued.
    pub fn list_invites(&self) -> Result<Vec<InviteInfo>, StoreError> {
        let mut invites = Vec::new();
        visit_metadata(&*self.reader, Table::Invites, &[], |(_, value)| {
            invites.extend(decode::<InviteInfo>(&value).ok());
        })?;
        Ok(invites)
    }

    /// Returns the issuer's last refusal, while this peer's invite is not redeemed.
    pub fn get_invite_refusal(&self) -> Option<InviteRefusal> {
        self.get_unredeemed_invite()
            .and(self.authority.redemption.refusal)
    }

    /// Returns the invite in this peer's ticket, while this peer has never had a grant.
    pub fn get_unredeemed_invite(&self) -> Option<&Invite> {
        let invite = self.ticket.invite.as_ref();
        invite.filter(|invite| {
            invite.grants_membership && !self.roles.was_ever_member(&self.peer_id())
        })
    }

    pub(super) fn start_redemption(&mut self) {
        if self.get_unredeemed_invite().is_some() {
            let interval =
                ((self.now - self.started_at) / 4).clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
            let delay = interval.mul_f64(self.rng.random_range(0.75..1.25));
            self.set_timer(Timer::Authority(AuthorityTimer::Redeem), delay);
        }
    }

    pub(super) fn retry_redemption(&mut self) {
        let Some(issuer) = self.get_unredeemed_invite().map(|invite| invite.issuer) else {
            return;
        };
        self.remove_route(&issuer);
        if self.find_route(&issuer).is_some() {
            self.redeem_invite_at(&issuer);
        } else if !self.links.is_empty() {
            self.start_search(
                SearchTarget::from_keys(&[issuer]),
                self.authority.redemption.attempt_count,
            );
            self.authority.redemption.attempt_count += 1;
        }
        match self.authority.redemption.refusal {
            // Any peer on the route can forge a refusal, so it only slows the attempts down.
            Some(_) => self.set_timer(
                Timer::Authority(AuthorityTimer::Redeem),
                8 * MAX_RETRY_INTERVAL,
            ),
            None => self.start_redemption(),
        }
    }

    /// Sends the redemption if `peer`, which just became reachable, issued this peer's invite.
    pub(crate) fn redeem_invite_at(&mut self, peer: &PeerId) {
        let Some(invite) = self
            .get_unredeemed_invite()
            .filter(|invite| invite.issuer == *peer)
        else {
            return;
        };
        let Some(route) = self.find_route(peer) else {
            return;
        };
        let invite_identity = Identity::from_seed(invite.secret);
        let (invite_key, member) = (invite_identity.peer_id(), self.peer_id());
        let proof = invite_identity.sign(&self.community, InviteProof { invite_key, member });
        let redemption = Redemption {
            member,
            invite: InviteId::from_key(&invite_key),
        };
        if let (Ok(proof), Ok(redemption)) =
            (proof, self.identity.sign(&self.community, redemption))
        {
            let message =
                InviteMessage::Redeem(Box::new((proof.into_signed(), redemption.into_signed())));
            self.send_routed(&route, RoutedContent::Invite(message));
        }
    }

    pub(crate) fn handle_invite_message(
        &mut self,
        route: &Route,
        message: InviteMessage,
    ) -> Result<(), Violation> {
        let (proof, redemption) = match message {
            InviteMessage::Redeem(signatures) => *signatures,
            InviteMessage::Refused(refusal) => {
                self.authority.redemption.refusal = Some(refusal);
                return Ok(());
            }
        };
        let Redemption { member, invite } = redemption.payload;
        if proof.payload.member != member || InviteId::from_key(&proof.payload.invite_key) != invite
        {
            return Err(Violation(
                "an invite proof names another member or invite".into(),
            ));
        }
        let refusal = match self.check_moderator() {
            _ if !self.is_ready() => return Ok(()),
            Err(CommandError::NotModerator) => Some(InviteRefusal::IssuerRemoved),
            Err(_) => return Ok(()),
            // A member that lost its disk gets its grant back by reconciliation.
            Ok(()) if self.roles.was_ever_member(&member) => return Ok(()),
            Ok(()) => match self.reader.get_metadata(Table::Invites, &invite.0) {
                Ok(value) => self
                    .check_invite(value.and_then(|value| decode(&value).ok()), member)
                    .err(),
                Err(_) => return Ok(()),
            },
        };
        if let Some(refusal) = refusal {
            self.send_routed(
                route,
                RoutedContent::Invite(InviteMessage::Refused(refusal)),
            );
            return Ok(());
        }
        proof.verify(&self.community)?;
        redemption.verify(&self.community)?;
        let mut signer = self.create_record_signer("");
        if (signer.sign_grant(member, Some(invite), self.roles.get_policy().member_rate)).is_ok() {
            let message = AuthorityMessage::Records(vec![(*signer.records[0]).clone()]);
            self.publish_authority_records(signer.records);
            let link = route.link;
            self.run_when_durable(move |peer| peer.send(link, Channel::Control, message));
        }
        Ok(())
    }

    fn check_invite(&self, info: Option<InviteInfo>, member: PeerId) -> Result<(), InviteRefusal> {
        let info = info.ok_or(InviteRefusal::Unknown)?;
        if self.roles.is_blocked(Target::Invite(info.id))
            || self.roles.is_blocked(Target::Key(member))
        {
            Err(InviteRefusal::Blocked)
        } else if self.roles.is_blocked(Target::Redemption(info.id)) {
            Err(InviteRefusal::Closed)
        } else if self.roles.count_invite_uses(&info.id) >= info.max_uses {
            Err(InviteRefusal::Exhausted)
        } else {
            Ok(())
        }
    }
}
