//! The planned channels and the town's status in the wallet page.

use super::fixture::Town;
use super::status::{VENDOR, start_storm};
use crate::support::browser::Browser;

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn resident_accepts_her_planned_channels_with_one_tap() {
    let mut town = Town::start_ledger();
    town.add_kiosk("<i>market", &[]);
    town.add_kiosk("hall", &[]);
    town.add_phone("ana", &["hall"]);
    town.run_setup("ana,,<i>market,30,10\nana,,hall,20,10").expect_code(0);
    town.sync_until_funded(0);
    let page = Browser::open_wallet(&town.nodes["ana"]).await;
    page.wait_for_row("With kiosk", "<i>market").await;
    page.capture_view("town-join").await;
    page.click_label("Accept and deposit 50.00").await;
    town.sync_until_funded(7000);
    page.find_element("//main[not(.//h2='Planned channels')]").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn kiosk_page_names_the_problems_and_the_vendor_stops_sharing() {
    let town = start_storm();
    let hall = Browser::open_wallet(&town.nodes["hall"]).await;
    hall.click_label("Show the town").await;
    hall.wait_for_row("north", "Down").await;
    hall.wait_for_row(VENDOR, "Running full").await;
    hall.capture_view("town-status").await;
    let vendor = Browser::open_wallet(&town.nodes[VENDOR]).await;
    vendor.click_labels(["Show the town", "Stop sharing"]).await;
    hall.wait_for_row(VENDOR, "").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn only_the_private_channel_is_labelled_before_and_after_its_opening() {
    let mut town = Town::start_ledger();
    town.add_kiosk("hall", &[]);
    town.add_phone("stall", &["hall"]);
    town.add_phone("ana", &["hall", "stall"]);
    town.run_setup("stall,vendor\nana,,hall,20,10\nana,,stall,30,,,,yes").expect_code(0);
    town.join_all(&["stall"]);
    town.sync_until_funded(0);
    let page = Browser::open_wallet(&town.nodes["ana"]).await;
    let label = "*[starts-with(text(), 'Private channel')]";
    let xpath = format!(
        "//main[count(.//{label}) = 1][.//strong='20.00']//{label}/parent::*[.//strong='30.00']"
    );
    page.find_element(&xpath).await;
    page.capture_view("town-join-private").await;
    page.click_label("Accept and deposit 50.00").await;
    town.sync_until_funded(6000);
    page.click_label("Channels").await;
    page.wait_for_row("Yours", "30.00").await;
    page.find_element(&xpath).await;
    page.capture_view("channels-private").await;
}
