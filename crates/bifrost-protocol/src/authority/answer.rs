//! Sends requested authority records, within the quotas of the link and of its trust level.

use bifrost_record::{AuthorityRecord, VerifiedAuthority, encode};

use super::MAX_BATCH_COUNT;
use crate::message::Message;
use crate::message::authority::AuthorityMessage;
use crate::scheduler::quotas::{Account, Resource};
use crate::{Channel, Context, LinkId};

/// The size above which an answer continues in another message.
const BATCH_BYTES: usize = 64 * 1024;
/// More than an honest neighbor has outstanding: one step of a pull, and some announced records.
const MAX_WAITING_BYTES: usize = 1 << 20;

/// Returns whether the neighbor has requested so much that its further requests are ignored.
pub(super) fn is_backlogged(context: &Context, link: LinkId) -> bool {
    context.get_balance(Resource::ServedRoleBytes, Account::Link(link)) <= 0.0
        || context
            .bulk
            .count_waiting_bytes(link, Resource::TotalRoleBytes)
            > MAX_WAITING_BYTES
}

pub(super) fn batch_records(
    records: Vec<VerifiedAuthority>,
    make_message: fn(Vec<AuthorityRecord>) -> AuthorityMessage,
) -> Vec<Message> {
    let (mut records, mut messages) = (records.into_iter().peekable(), Vec::new());
    while records.peek().is_some() {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some(record) =
            records.next_if(|_| batch.len() < MAX_BATCH_COUNT && batch_bytes < BATCH_BYTES)
        {
            batch_bytes += encode(&*record).len();
            batch.push(AuthorityRecord::clone(&record));
        }
        messages.push(make_message(batch).into());
    }
    messages
}

pub(super) fn send_answer(context: &mut Context, link: LinkId, answer: Vec<Message>) {
    let byte_count: usize = answer.iter().map(|message| encode(message).len()).sum();
    context.charge_cost(
        Resource::ServedRoleBytes,
        Account::Link(link),
        byte_count as f64,
    );
    if context.try_skip_pacing(link, byte_count) {
        for message in answer {
            context.send(link, Channel::Control, message);
        }
    } else if let Some(state) = context.links.get(&link) {
        let quota = (
            Resource::TotalRoleBytes,
            Account::TrustLevel(state.is_trusted),
        );
        context.send_paced(link, &answer, Some(quota));
    }
}
