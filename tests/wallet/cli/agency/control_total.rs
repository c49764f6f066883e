//! A list with text that `pay-all` does not read is paid only with a control total.

use super::Agency;
use crate::support::process::assert_contains;

#[test]
fn unread_text_in_any_position_and_language_needs_the_total() {
    let agency = Agency::start();
    for template in [
        "TEXT\naddress,amount\n{0},25\n",
        ",,TEXT\n\naddress,amount\n{0},25\n",
        "name,address,amount,,TEXT\nAna,{0},25,,\n",
        "name,address,amount,unit\nAna,{0},25,TEXT\n",
        "currency;address;amount\nTEXT;{0};25\n",
        ",address,amount\nTEXT,{0},25\n",
    ] {
        for text in ["Amounts in cents", "USD cents", "¢", "w groszach", "単位 千円"] {
            agency.write_list(&template.replace("TEXT", text));
            for option in ["--json", "--total=0.25"] {
                let exit = agency.run("Week 1", &[option]);
                assert_eq!(exit.code, Some(1), "{template} with {text} and {option}");
            }
        }
    }
    agency.expect_received([0, 0]);
    agency.run("Week 1", &[]).expect_error(1, "(the untitled column 1)");
    agency.run("Week 1", &["--total=25.00"]).expect_code(0);
    // Empty cells state no unit.
    agency.write_list(",,,\naddress,amount,,\n{2},3,, \n");
    agency.run("Week 1", &[]).expect_code(0);
    agency.expect_received([2500, 300]);
}

#[test]
fn json_output_keeps_the_warnings() {
    let agency = Agency::start();
    agency.write_list("address,amount,village\n{0},25,Voi\n");
    let dry_run = agency.run("Week 1", &["--dry-run", "--json"]).expect_code(0);
    assert_contains(dry_run.parse_json()["warnings"][0].as_str().unwrap(), "pass --total");
    assert_contains(&dry_run.stderr, "pass --total");
    let invoice = agency.network.nodes[1].run(&["invoice", "900.00", "--json"]).expect_code(0);
    assert_contains(&invoice.stderr, "can receive at most");
}
