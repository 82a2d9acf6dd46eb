//! Recovers the generations of videos without a winner after a disk loss.
//!
//! Fingerprints cover only winners. A peer that lacked such a generation would show the video's next
//! description under a lower version than the revoked one that it had shown.

use bifrost_record::{VideoKey, decode};

use super::Synchronizer;
use super::pull::{PullId, STORE_RETRY_DELAY, check_response};
use crate::message::sync::{DiskState, MAX_ABSENCES_PER_PAGE, Request};
use crate::message::voucher::GenerationClaim;
use crate::store::AbsencePage;
use crate::{Context, LinkId};

/// Limit on the pages from one neighbor: 2 million absences.
const MAX_PAGE_COUNT: usize = 1024;

/// The progress of the listing on one link. It continues across pulls.
pub(super) struct AbsenceListing {
    next_key: Option<VideoKey>,
    page_count: usize,
}

impl Default for AbsenceListing {
    fn default() -> Self {
        Self {
            next_key: Some(VideoKey(0)),
            page_count: 0,
        }
    }
}

/// Returns whether this peer may have shown a description that a revocation has since removed,
/// and have lost its generation.
pub(super) fn may_lack_absences(context: &Context) -> bool {
    context.status.disk == DiskState::Replaced && context.roles.get_epoch() > 0
}

impl Synchronizer {
    /// Returns where the listing on `link` continues, unless it is complete or not needed.
    pub(super) fn find_next_absence_key(
        &self,
        context: &Context,
        link: LinkId,
    ) -> Option<VideoKey> {
        (self.links.get(&link)?.absences.next_key)
            .filter(|_| may_lack_absences(context) && context.is_member_link(link))
    }

    pub(super) fn request_absences(
        &mut self,
        context: &mut Context,
        id: PullId,
        first_key: VideoKey,
    ) {
        if !context.catalog.is_accepting_writes() {
            return self.resume_pulls_after(context, STORE_RETRY_DELAY);
        }
        let request = Request::Absences { first_key };
        self.send_pull_request(context, id, request, move |this, context, payload| {
            let page: AbsencePage = decode(&payload)?;
            check_response(page.generations.len() <= MAX_ABSENCES_PER_PAGE, "absences")?;
            if let (Some(state), Some(pull)) =
                (this.links.get_mut(&id.link), this.pulls.get_mut(&id))
            {
                let listing = &mut state.absences;
                listing.page_count += 1;
                listing.next_key = page
                    .next_key
                    .filter(|_| listing.page_count < MAX_PAGE_COUNT);
                pull.justified_bytes += payload.len();
            }
            for (key, generation) in page.generations {
                this.store_absence(context, GenerationClaim { key, generation });
            }
            Ok(())
        });
    }

    fn store_absence(&mut self, context: &mut Context, claim: GenerationClaim) {
        let GenerationClaim { key, generation } = claim;
        match context.reader.get_winner_version(key) {
            Ok(version) if version.rank.is_some() => self.raise_generation(context, claim),
            Ok(version)
                if version.generation < generation && generation <= context.roles.get_epoch() =>
            {
                context.stage_absence(key, generation);
            }
            _ => {}
        }
    }
}
