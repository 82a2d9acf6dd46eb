//! Names, id prefixes, and the edits of one author.

use anyhow::Result;
use bifrost_trace::Role;
use serde_json::json;

use super::scenario::{Scenario, run_scenario};
use super::webdriver::ENTER_KEY;

const MODERATOR: usize = 0;
const AUTHOR: usize = 1;
const TAGGER: usize = 2;

#[test]
fn people_recognize_and_follow_each_other() -> Result<()> {
    run_scenario(
        &[(Role::Moderator, 1), (Role::Member, 3)],
        &[
            check_watched_author,
            check_nicknames,
            check_labels,
            check_prefixes,
            check_invite_block,
        ],
    )
}

/// The author's edit stays listed, and each change appears under its own author.
fn check_watched_author(scenario: &Scenario) -> Result<()> {
    let author_id = scenario.cluster.get_peer_id(AUTHOR);
    for path in [
        format!("/v1/watched-authors/{author_id}"),
        format!("/v1/watchlist/{}", scenario.seeds[0].video),
    ] {
        scenario.call_api(MODERATOR, "PUT", &path, None)?;
    }
    scenario.patch_video(AUTHOR, 0, json!({ "title": "Retitled" }))?;
    scenario.wait_for_winner(TAGGER, 0, |winner| winner["title"] == "Retitled")?;
    scenario.wait_for_winner(MODERATOR, 0, |winner| winner["title"] == "Retitled")?;
    scenario.patch_video(TAGGER, 0, json!({ "tags": ["retagged"] }))?;
    scenario.wait_for_winner(MODERATOR, 0, |winner| winner["tags"][0] == "retagged")?;
    let browser = scenario.show_route(MODERATOR, "/watchlist")?;
    scenario.check_layout("watchlist-superseded", "1 edit since your visit")?;
    browser.wait_for_text("superseded")?;
    let attributions = browser.run_script(
        "return [...document.querySelectorAll('.byline + .diff')].map((diff) => [
            diff.previousSibling.querySelector('.name').title,
            [...diff.querySelectorAll('ins')].map((element) => element.textContent)])",
    )?;
    assert_eq!(
        attributions,
        json!([
            [scenario.cluster.get_peer_id(TAGGER), ["retagged"]],
            [author_id, ["Retitled"]]
        ])
    );
    Ok(())
}

/// A look-alike that predates the moderator's nickname is withheld, on a page that is already open.
fn check_nicknames(scenario: &Scenario) -> Result<()> {
    let browser = scenario.show_route(TAGGER, "/network")?;
    for (peer, nickname) in [(AUTHOR, "B1anca"), (MODERATOR, "Bianca")] {
        scenario.show_route(peer, "/names")?;
        browser.type_text("nickname", &format!("{nickname}{ENTER_KEY}"))?;
        scenario
            .select_peer(TAGGER)?
            .wait_for_text(&format!("~{nickname}"))?;
    }
    let text = browser.wait_for_text(&format!(
        "~Bianca {:.8} moderator",
        scenario.cluster.get_peer_id(MODERATOR)
    ))?;
    assert!(!text.contains("B1anca"), "{text}");
    scenario.check_layout("network-names", "misleading nickname")
}

fn check_labels(scenario: &Scenario) -> Result<()> {
    let browser = scenario.show_route(MODERATOR, "/names")?;
    for (id, label) in [
        (&scenario.cluster.get_peer_id(AUTHOR)[..8], "<b>Alex"),
        (&"ab".repeat(32), "Stranger"),
    ] {
        browser.press_control("Add a label")?;
        browser.type_text("id", id)?;
        browser.type_text("label", &format!("{label}{ENTER_KEY}"))?;
    }
    scenario.check_layout("unknown-id", "knows no key or invite")?;
    browser.press_control("Use the id anyway")?;
    browser.wait_for_text("<b>Alex")?;
    scenario.check_layout("names", "Stranger abababab")
}

fn check_prefixes(scenario: &Scenario) -> Result<()> {
    let author_id = scenario.cluster.get_peer_id(AUTHOR);
    let browser = scenario.show_route(MODERATOR, "/")?;
    browser.type_text("view", "All,")?;
    browser.type_text("author", &format!("{author_id:.8}{ENTER_KEY}"))?;
    let text = browser.wait_for_text("superseded")?;
    assert!(!text.contains("retagged"), "{text}");
    scenario.check_layout("changes-diffs", "<b>Alex")?;
    let video_id = &scenario.seeds[0].video;
    for (route, id) in [("peers", author_id), ("videos", video_id)] {
        browser.navigate_to_route(&format!("/{route}/{id:.8}"))?;
        browser.wait_for_text(id)?;
    }
    Ok(())
}

fn check_invite_block(scenario: &Scenario) -> Result<()> {
    let browser = scenario.show_route(MODERATOR, "/invites")?;
    browser.press_control("Block")?;
    scenario.check_layout("invite-block", "This blocks the 3 members")?;
    browser.press_control("Only close the invite")?;
    browser.press_control("Close invite")?;
    scenario.check_layout("invite-closed", "closed")?;
    let path = format!("/v1/roles/{}", scenario.cluster.get_peer_id(AUTHOR));
    assert_eq!(
        scenario.call_api(MODERATOR, "GET", &path, None)?["role"],
        "member"
    );
    browser.press_control("Reopen")?;
    browser.wait_for_page(|text| !text.contains("closed"))?;
    Ok(())
}
