//! Lists, counts and explanations say what is true now.

use anyhow::{Result, ensure};
use bifrost_trace::Role;
use serde_json::json;

use super::scenario::run_scenario;
use super::webdriver::ENTER_KEY;

const ROLES: &[(Role, usize)] = &[(Role::Moderator, 1), (Role::Member, 4)];
const MODERATOR: usize = 0;
const AUTHOR: usize = 1;
const OTHER: usize = 2;

#[test]
fn watchlist_lists_only_edits_after_a_rolled_back_seen_version() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let video = &scenario.seeds[0].video;
            scenario.patch_video(OTHER, 0, json!({ "title": "Spam" }))?;
            for peer in [MODERATOR, AUTHOR] {
                scenario.wait_for_winner(peer, 0, |winner| winner["title"] == "Spam")?;
            }
            scenario.call_api(AUTHOR, "PUT", &format!("/v1/watchlist/{video}"), None)?;
            scenario.run_command(
                MODERATOR,
                &["rollback", scenario.cluster.get_peer_id(OTHER)],
            )?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["title"] != "Spam")?;
            scenario.patch_video(
                AUTHOR,
                0,
                json!({ "tags": ["sea"], "summary": "After the visit" }),
            )?;
            let text = scenario
                .show_route(AUTHOR, "/watchlist")?
                .wait_for_text("After the visit")?;
            ensure!(!text.contains("Imported"), "{text}");
            Ok(())
        }],
    )
}

#[test]
fn watchlist_lists_only_edits_after_a_seen_restoration() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(OTHER, 0, json!({ "title": "Spam" }))?;
            for peer in [MODERATOR, AUTHOR] {
                scenario.wait_for_winner(peer, 0, |winner| winner["title"] == "Spam")?;
            }
            scenario.run_command(
                MODERATOR,
                &["rollback", scenario.cluster.get_peer_id(OTHER)],
            )?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["title"] != "Spam")?;
            let path = format!("/v1/watchlist/{}", scenario.seeds[0].video);
            scenario.call_api(AUTHOR, "PUT", &path, None)?;
            let change = json!({ "tags": ["sea"], "summary": "After the visit" });
            scenario.patch_video(AUTHOR, 0, change)?;
            let text = scenario
                .show_route(AUTHOR, "/watchlist")?
                .wait_for_text("After the visit")?;
            ensure!(!text.contains("Imported"), "{text}");
            Ok(())
        }],
    )
}

#[test]
fn repeated_search_shows_current_results() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let browser = scenario.show_route(AUTHOR, "/search?q=zeppelin")?;
            browser.wait_for_text("No results")?;
            scenario.patch_video(AUTHOR, 0, json!({ "title": "Zeppelin Days" }))?;
            browser.type_text("q", ENTER_KEY)?;
            browser.wait_for_text("Zeppelin Days").map(drop)
        }],
    )
}

#[test]
fn block_dialog_of_an_invite_counts_only_the_members_that_it_blocks() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.run_command(
                MODERATOR,
                &["role", scenario.cluster.get_peer_id(OTHER), "member"],
            )?;
            let browser = scenario.show_route(MODERATOR, "/invites")?;
            browser.press_control("Block")?;
            browser.wait_for_text("This blocks the 3 members").map(drop)
        }],
    )
}

#[test]
fn uploaders_page_shows_client_totals_without_partners() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let transfers =
                json!([{ "partner": null, "uploaded_bytes": 5_000_000, "downloaded_bytes": 0 }]);
            scenario.call_api(AUTHOR, "POST", "/v1/transfers", Some(transfers))?;
            scenario
                .show_route(AUTHOR, "/uploaders")?
                .wait_for_text("uploaded 5")
                .map(drop)
        }],
    )
}

#[test]
fn log_keeps_its_names_beside_a_target_that_has_none() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let peer_id = scenario.cluster.get_peer_id(MODERATOR);
            let browser = scenario.select_peer(MODERATOR)?;
            let entry = json!({ "action": "revoke", "moderator": scenario.cluster.get_peer_id(OTHER), "target": format!("grant:{peer_id}"), "timestamp_ms": 0 });
            let path = format!("/v1/labels/{}", scenario.cluster.get_peer_id(OTHER));
            scenario.call_api(MODERATOR, "PUT", &path, Some(json!({ "label": "Deputy" })))?;
            browser.run_script(&format!("const originalFetch = fetch; window.fetch = async (path, options) => path.includes('moderation-log') ? Response.json({{ entries: [{entry}] }}) : originalFetch(path, options);"))?;
            scenario
                .show_route(MODERATOR, "/log")?
                .wait_for_text("Deputy")
                .map(drop)
        }],
    )
}
