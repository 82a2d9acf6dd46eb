//! The search page: the second try, and the link of a tag.

use anyhow::Result;
use bifrost_trace::Role;
use serde_json::json;

use super::scenario::{Scenario, run_scenario};

#[test]
fn typo_finds_the_video_and_its_tag_lists_only_videos_with_that_tag() -> Result<()> {
    run_scenario(&[(Role::Moderator, 1), (Role::Member, 3)], &[check_search])
}

#[test]
fn next_page_continues_its_listing_although_another_client_searches() -> Result<()> {
    run_scenario(
        &[(Role::Moderator, 1), (Role::Member, 3)],
        &[check_next_page],
    )
}

fn check_next_page(scenario: &Scenario) -> Result<()> {
    let put_title = |number: usize, title: &str| {
        let path = format!("/v1/videos/{number:040}");
        scenario.call_api(
            0,
            "PUT",
            &path,
            Some(json!({ "title": title, "protect": false })),
        )
    };
    for number in 1..=20 {
        put_title(number, "Walrus on ice")?;
    }
    put_title(21, "Walrus with a much longer title")?;
    let browser = scenario.show_route(0, "/search?q=walrus")?;
    browser.wait_for_text("Walrus on ice")?;
    put_title(21, "Walrus promoted")?;
    scenario.run_command(0, &["search", "walrus"])?;
    browser.press_control("Next")?;
    browser.wait_for_page(|text| text.contains("Walrus promoted") && !text.contains("on ice"))?;
    Ok(())
}

fn check_search(scenario: &Scenario) -> Result<()> {
    scenario.patch_video(
        0,
        0,
        json!({ "title": "Harold Potter", "tags": ["film noir"] }),
    )?;
    scenario.patch_video(
        0,
        1,
        json!({ "title": "Untagged film noir", "tags": ["noir"] }),
    )?;
    let browser = scenario.show_route(0, "/search?q=Harold+Poter")?;
    browser.wait_for_text("These have similar words")?;
    browser.press_control("film noir")?;
    browser.wait_for_page(|text| {
        text.contains("tag:\"film noir\"")
            && text.contains("Harold Potter")
            && !text.contains("Untagged")
    })?;
    Ok(())
}
