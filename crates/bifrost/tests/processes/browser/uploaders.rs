//! The list of transfer partners, and the diagrams of one peer.

use anyhow::Result;
use bifrost_trace::Role;
use serde_json::json;

use super::scenario::{Scenario, run_scenario};

const VIEWER: usize = 0;
const FREE_RIDER: usize = 1;

#[test]
fn every_partner_is_listed_with_its_verdict_and_arrows_follow_the_bytes() -> Result<()> {
    run_scenario(
        &[(Role::Moderator, 1), (Role::Member, 1)],
        &[check_partner_pages, check_arrows],
    )
}

fn check_partner_pages(scenario: &Scenario) -> Result<()> {
    let [viewer_id, rider_id] = [VIEWER, FREE_RIDER].map(|peer| scenario.cluster.get_peer_id(peer));
    let mut transfers: Vec<_> = (1..=53)
        .map(|index| json!({ "partner": format!("{index:02x}").repeat(32), "downloaded_bytes": index }))
        .collect();
    transfers.push(json!({ "partner": rider_id, "uploaded_bytes": 900_000_000, "downloaded_bytes": 2_000_000 }));
    scenario.call_api(VIEWER, "POST", "/v1/transfers", Some(transfers.into()))?;
    let download = json!([{ "partner": viewer_id, "downloaded_bytes": 900_000_000 }]);
    scenario.call_api(FREE_RIDER, "POST", "/v1/transfers", Some(download))?;

    let browser = scenario.show_route(VIEWER, "/uploaders")?;
    let count_verdicts =
        || browser.run_script("return document.querySelectorAll('tbody [title] > .badge').length");
    browser.wait_for_text("54 partners")?;
    browser.wait_for_text("unfair")?;
    assert_eq!(count_verdicts()?, 50);
    browser.press_control("Next")?;
    scenario.check_layout("uploaders-last-page", "01010101")?;
    assert_eq!(count_verdicts()?, 4);
    Ok(())
}

/// The assessed peer is on the left. An arrowhead's first point is its tip.
fn check_arrows(scenario: &Scenario) -> Result<()> {
    let route = format!("/peers/{}", scenario.cluster.get_peer_id(FREE_RIDER));
    let browser = scenario.show_route(VIEWER, &route)?;
    scenario.check_layout("peer-unfair", "it uploaded 2.0 MB and downloaded 900.0 MB")?;
    for (kind, expected_direction) in [("credit", 1), ("debit", -1)] {
        let directions = browser.run_script(&format!(
            "return [...document.querySelectorAll('.flow.{kind} polygon')]
                .map(({{ points }}) => Math.sign(points[0].x - points[1].x))"
        ))?;
        assert_eq!(directions, json!([expected_direction, expected_direction]));
    }
    Ok(())
}
