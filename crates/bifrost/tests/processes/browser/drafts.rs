//! The edit form loses no typed text, and publishes none twice.

use anyhow::{Result, ensure};
use bifrost_trace::Role;
use serde_json::json;

use super::scenario::{Scenario, run_scenario};
use super::webdriver::retry_until_ok;

const ROLES: &[(Role, usize)] = &[(Role::Moderator, 1), (Role::Member, 4)];
const MODERATOR: usize = 0;
const AUTHOR: usize = 1;
const OTHER: usize = 2;

fn open_form(scenario: &Scenario, peer: usize) -> Result<&super::webdriver::Browser> {
    let browser = scenario.show_route(peer, &format!("{}/edit", scenario.get_video_route(0)))?;
    browser.wait_for_text("Reason for the edit")?;
    Ok(browser)
}

/// Makes the next edit await the JavaScript `expression` once the peer has answered it.
fn intercept_reply(scenario: &Scenario, expression: &str) -> Result<()> {
    let script = format!(
        "const originalFetch = fetch;
        window.fetch = async (path, options) => {{
            const response = await originalFetch(path, options);
            if (options.method === 'GET' || !/videos|accept/.test(path)) return response;
            window.fetch = originalFetch;
            await {expression};
            return response;
        }};"
    );
    scenario.browser.run_script(&script).map(drop)
}

fn publish_without_reply(scenario: &Scenario, button_label: &str) -> Result<()> {
    intercept_reply(scenario, "Promise.reject(new Error())")?;
    scenario.browser.press_control(button_label)?;
    scenario
        .browser
        .wait_for_text("The peer does not answer")
        .map(drop)
}

fn wait_for_field(scenario: &Scenario, name: &str, expected_value: &str) -> Result<()> {
    retry_until_ok(|| {
        let value = scenario.browser.run_script(&format!(
            "return document.querySelector('[name={name}]').value"
        ))?;
        ensure!(value == expected_value, "{name} is {value}");
        Ok(())
    })
}

#[test]
fn text_that_is_typed_during_a_save_stays() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let browser = open_form(scenario, AUTHOR)?;
            browser.replace_text("synopsis", "One.")?;
            intercept_reply(
                scenario,
                "new Promise((resolve) => (window.deliverReply = resolve))",
            )?;
            browser.press_control("Publish")?;
            scenario.wait_for_winner(OTHER, 0, |winner| winner["synopsis"] == "One.")?;
            browser.type_text("synopsis", " Two.")?;
            retry_until_ok(|| browser.run_script("deliverReply()"))?;
            browser.wait_for_text("without what you have typed since")?;
            browser.reload_page()?;
            wait_for_field(scenario, "synopsis", "One. Two.")?;
            browser.press_control("Publish")?;
            scenario
                .wait_for_winner(OTHER, 0, |winner| winner["synopsis"] == "One. Two.")
                .map(drop)
        }],
    )
}

#[test]
fn form_continues_from_its_edit_after_a_lost_reply() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let browser = open_form(scenario, AUTHOR)?;
            let synopsis = &scenario.seeds[0].description.synopsis;
            browser.type_text("synopsis", " It floods.")?;
            publish_without_reply(scenario, "Publish")?;
            let expected_synopsis = format!("It floods. {synopsis}");
            browser.replace_text("synopsis", &expected_synopsis)?;
            browser.press_control("Publish")?;
            scenario
                .wait_for_winner(OTHER, 0, |winner| winner["synopsis"] == expected_synopsis)
                .map(drop)
        }],
    )
}

#[test]
fn form_sends_no_second_proposal_after_a_lost_reply() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Fixed" }))?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["protected"] == true)?;
            open_form(scenario, AUTHOR)?.type_text("title", " again")?;
            publish_without_reply(scenario, "Send proposal")?;
            scenario.browser.press_control("Send proposal")?;
            scenario.wait_for_heading("Your edit")?;
            let page = scenario.call_api(AUTHOR, "GET", "/v1/edits", None)?;
            assert_eq!(page["edits"].as_array().unwrap().len(), 1);
            Ok(())
        }],
    )
}

#[test]
fn oversized_draft_stays_reachable() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let (browser, title) = (open_form(scenario, AUTHOR)?, "x".repeat(501));
            browser.replace_text("title", &title)?;
            scenario.patch_video(OTHER, 0, json!({ "tags": ["later"] }))?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["tags"][0] == "later")?;
            browser.reload_page()?;
            wait_for_field(scenario, "title", &title)?;
            browser.replace_text("title", "Short")?;
            browser.press_control("Publish")?;
            browser.press_control("Reapply")?;
            scenario
                .wait_for_winner(OTHER, 0, |winner| {
                    winner["title"] == "Short" && winner["tags"][0] == "later"
                })
                .map(drop)
        }],
    )
}

#[test]
fn tag_with_a_comma_can_be_extended() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(AUTHOR, 0, json!({ "tags": ["rock, paper", "game"] }))?;
            let browser = open_form(scenario, AUTHOR)?;
            browser.run_script("const tags = document.querySelector('[name=tags]'); tags.value = tags.value.replace('paper', 'paper scissors')")?;
            browser.press_control("Publish")?;
            scenario
                .wait_for_winner(OTHER, 0, |winner| {
                    winner["tags"] == json!(["rock, paper scissors", "game"])
                })
                .map(drop)
        }],
    )
}

#[test]
fn form_keeps_a_protection_that_appears_meanwhile() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let route = format!("/videos/{}", "7e".repeat(20));
            let browser = scenario.show_route(MODERATOR, &format!("{route}/edit"))?;
            browser.type_text("title", "Mine")?;
            scenario.call_api(
                MODERATOR,
                "PUT",
                &format!("/v1{route}"),
                Some(json!({ "title": "Theirs", "protect": true })),
            )?;
            browser.press_control("Publish")?;
            browser.press_control("Reapply")?;
            scenario.wait_for_heading("Your edit")?;
            assert_eq!(
                scenario.call_api(MODERATOR, "GET", &format!("/v1{route}"), None)?["protected"],
                true
            );
            Ok(())
        }],
    )
}

#[test]
fn reloaded_form_keeps_a_protection_that_appeared_meanwhile() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let route = format!("/videos/{}", "7e".repeat(20));
            let path = format!("/v1{route}");
            let browser = scenario.show_route(MODERATOR, &format!("{route}/edit"))?;
            browser.type_text("title", "Mine")?;
            let body = json!({ "title": "Theirs", "protect": true });
            scenario.call_api(MODERATOR, "PUT", &path, Some(body))?;
            browser.reload_page()?;
            browser.press_control("Reapply")?;
            scenario.wait_for_heading("Your edit")?;
            let winner = scenario.call_api(MODERATOR, "GET", &path, None)?;
            assert_eq!(winner["title"], "Mine");
            assert_eq!(winner["protected"], true);
            Ok(())
        }],
    )
}

#[test]
fn moderators_form_without_a_real_change_publishes_no_fix() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(AUTHOR, 0, json!({ "tags": ["noir"] }))?;
            scenario.wait_for_winner(MODERATOR, 0, |winner| winner["tags"][0] == "noir")?;
            let browser = open_form(scenario, MODERATOR)?;
            browser.type_text("tags", ", Noir")?;
            browser.press_control("Publish")?;
            browser.wait_for_text("the text equals the current version")?;
            browser.type_text("title", " (fixed)")?;
            browser.press_control("Publish")?;
            scenario
                .wait_for_winner(OTHER, 0, |winner| winner["protected"] == true)
                .map(drop)
        }],
    )
}

#[test]
fn form_of_a_deleted_description_protects_only_if_that_is_checked() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.call_api(
                MODERATOR,
                "DELETE",
                &format!("/v1{}", scenario.get_video_route(0)),
                Some(json!({ "protect": false })),
            )?;
            open_form(scenario, MODERATOR)?.type_text("title", "Again")?;
            scenario.browser.press_control("Publish")?;
            assert_eq!(
                scenario.wait_for_winner(OTHER, 0, |winner| winner["title"] == "Again")?["protected"],
                false
            );
            Ok(())
        }],
    )
}

#[test]
fn form_of_an_accepted_edit_applies_the_protection() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Fixed" }))?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["protected"] == true)?;
            scenario.patch_video(AUTHOR, 0, json!({ "title": "Proposed" }))?;
            let browser = scenario.show_route(MODERATOR, "/review")?;
            browser.wait_for_text("Proposed")?;
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Open", "protect": false }))?;
            browser.press_control("Resolve")?;
            browser.type_text("protect", " ")?;
            browser.press_control("Reapply")?;
            assert_eq!(
                scenario.wait_for_winner(OTHER, 0, |winner| winner["title"] == "Proposed")?["protected"],
                true
            );
            Ok(())
        }],
    )
}

#[test]
fn fix_of_a_tags_letter_case_is_protected() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(AUTHOR, 0, json!({ "tags": ["nAsA"] }))?;
            scenario.wait_for_winner(MODERATOR, 0, |winner| winner["tags"][0] == "nAsA")?;
            open_form(scenario, MODERATOR)?.replace_text("tags", "NASA")?;
            scenario.browser.press_control("Publish")?;
            assert_eq!(
                scenario.wait_for_winner(OTHER, 0, |winner| winner["tags"][0] == "NASA")?["protected"],
                true
            );
            Ok(())
        }],
    )
}

#[test]
fn form_takes_no_earlier_edit_for_its_failed_request() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let path = format!("/v1{}", scenario.get_video_route(0));
            scenario.call_api(AUTHOR, "PUT", &path, Some(json!({ "title": "Again" })))?;
            scenario.call_api(AUTHOR, "DELETE", &path, None)?;
            let browser = open_form(scenario, AUTHOR)?;
            browser.type_text("title", "Again")?;
            browser.run_script("window.originalFetch = fetch; window.fetch = (path, options) => options.method === 'PUT' ? Promise.reject(new Error()) : originalFetch(path, options);")?;
            browser.press_control("Publish")?;
            browser.wait_for_text("The peer does not answer")?;
            browser.run_script("window.fetch = originalFetch")?;
            browser.press_control("Publish")?;
            scenario.wait_for_heading("Your edit")?;
            scenario.call_api(AUTHOR, "GET", &path, None).map(drop)
        }],
    )
}

#[test]
fn protection_that_is_chosen_during_a_save_stays_in_the_form() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let browser = open_form(scenario, MODERATOR)?;
            browser.replace_text("title", "Fixed")?;
            browser.type_text("protect", " ")?;
            intercept_reply(
                scenario,
                "new Promise((resolve) => (window.deliverReply = resolve))",
            )?;
            browser.press_control("Publish")?;
            scenario.wait_for_winner(OTHER, 0, |winner| winner["title"] == "Fixed")?;
            browser.type_text("protect", " ")?;
            retry_until_ok(|| browser.run_script("deliverReply()"))?;
            browser.wait_for_text("Publish again")?;
            browser.press_control("Publish")?;
            scenario
                .wait_for_winner(OTHER, 0, |winner| winner["protected"] == true)
                .map(drop)
        }],
    )
}

#[test]
fn form_of_an_accepted_edit_publishes_later_input() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Fixed" }))?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["protected"] == true)?;
            scenario.patch_video(AUTHOR, 0, json!({ "title": "Proposed" }))?;
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Second" }))?;
            let browser = scenario.show_route(MODERATOR, "/review")?;
            browser.press_control("Resolve")?;
            browser.wait_for_text("Reapply")?;
            intercept_reply(
                scenario,
                "new Promise((resolve) => (window.deliverReply = resolve))",
            )?;
            browser.press_control("Reapply")?;
            scenario.wait_for_winner(OTHER, 0, |winner| winner["title"] == "Proposed")?;
            browser.type_text("title", " too")?;
            retry_until_ok(|| browser.run_script("deliverReply()"))?;
            browser.wait_for_text("Publish again")?;
            browser.press_control("Reapply")?;
            scenario
                .wait_for_winner(OTHER, 0, |winner| winner["title"] == "Proposed too")
                .map(drop)
        }],
    )
}

#[test]
fn conflicting_deletion_is_accepted_as_a_deletion() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let path = format!("/v1{}", scenario.get_video_route(0));
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Fixed" }))?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["protected"] == true)?;
            scenario.call_api(AUTHOR, "DELETE", &path, None)?;
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Second" }))?;
            let browser = scenario.show_route(MODERATOR, "/review")?;
            browser.press_control("Resolve")?;
            browser.wait_for_text("Delete it anyway?")?;
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Unseen" }))?;
            browser.press_control("Delete")?;
            browser.wait_for_text("no longer")?;
            assert_eq!(
                scenario.call_api(MODERATOR, "GET", &path, None)?["title"],
                "Unseen"
            );
            browser.press_control("Cancel")?;
            browser.wait_for_text("Unseen")?;
            browser.press_control("Resolve")?;
            browser.press_control("Delete")?;
            browser.wait_for_text("accepted")?;
            let history = scenario.call_api(MODERATOR, "GET", &format!("{path}/history"), None)?;
            assert_eq!(history["versions"][0]["deleted"], true);
            Ok(())
        }],
    )
}

#[test]
fn chosen_protection_survives_a_reload() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let browser = open_form(scenario, MODERATOR)?;
            browser.type_text("protect", "  ")?;
            browser.reload_page()?;
            browser.press_control("Publish")?;
            scenario
                .wait_for_winner(OTHER, 0, |winner| winner["protected"] == true)
                .map(drop)
        }],
    )
}

#[test]
fn form_of_an_accepted_edit_keeps_the_protection_of_a_deletion() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Fixed" }))?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["protected"] == true)?;
            scenario.patch_video(AUTHOR, 0, json!({ "title": "Proposed" }))?;
            scenario.call_api(
                MODERATOR,
                "DELETE",
                &format!("/v1{}", scenario.get_video_route(0)),
                None,
            )?;
            let browser = scenario.show_route(MODERATOR, "/review")?;
            browser.press_control("Resolve")?;
            browser.press_control("Reapply")?;
            let winner =
                scenario.wait_for_winner(OTHER, 0, |winner| winner["title"] == "Proposed")?;
            assert_eq!(winner["protected"], true);
            Ok(())
        }],
    )
}

#[test]
fn form_changes_no_untouched_field_after_a_reverted_deletion() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let path = format!("/v1{}", scenario.get_video_route(0));
            let title = scenario.call_api(AUTHOR, "GET", &path, None)?["title"].take();
            let browser = open_form(scenario, AUTHOR)?;
            browser.replace_text("title", "Mine")?;
            scenario.call_api(AUTHOR, "DELETE", &path, None)?;
            browser.press_control("Publish")?;
            browser.wait_for_text("It was deleted")?;
            scenario.call_api(
                AUTHOR,
                "PUT",
                &path,
                Some(json!({ "title": title, "synopsis": "Corrected" })),
            )?;
            browser.press_control("Reapply")?;
            browser.wait_for_text("Corrected")?;
            browser.press_control("Reapply")?;
            let winner = scenario.wait_for_winner(OTHER, 0, |winner| winner["title"] == "Mine")?;
            assert_eq!(winner["synopsis"], "Corrected");
            Ok(())
        }],
    )
}

#[test]
fn new_description_keeps_the_protection_of_an_unseen_deletion() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            let path = format!("/v1{}", scenario.get_video_route(0));
            scenario.call_api(
                MODERATOR,
                "DELETE",
                &path,
                Some(json!({ "protect": false })),
            )?;
            open_form(scenario, MODERATOR)?.type_text("title", "Again")?;
            scenario.call_api(MODERATOR, "PUT", &path, Some(json!({ "title": "Spam" })))?;
            scenario.call_api(MODERATOR, "DELETE", &path, None)?;
            scenario.browser.press_control("Publish")?;
            let winner = scenario.wait_for_winner(OTHER, 0, |winner| winner["title"] == "Again")?;
            assert_eq!(winner["protected"], true);
            Ok(())
        }],
    )
}

#[test]
fn review_row_shows_its_decision_after_a_refresh() -> Result<()> {
    run_scenario(
        ROLES,
        &[|scenario| {
            scenario.patch_video(MODERATOR, 0, json!({ "title": "Fixed" }))?;
            scenario.wait_for_winner(AUTHOR, 0, |winner| winner["protected"] == true)?;
            scenario.patch_video(AUTHOR, 0, json!({ "title": "Proposed" }))?;
            let browser = scenario.show_route(MODERATOR, "/review")?;
            browser.wait_for_text("Proposed")?;
            browser.press_control("Refresh")?;
            std::thread::sleep(std::time::Duration::from_secs(3));
            browser.press_control("Accept")?;
            browser.wait_for_text("accepted").map(drop)
        }],
    )
}
