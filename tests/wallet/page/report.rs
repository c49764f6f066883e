//! The map of a run's report, on a phone's screen.

use std::path::Path;

use serde_json::json;

use crate::support::browser::Browser;
use crate::support::process::{Exit, create_command};

/// Simulates the scenario in `directory`, and opens its report at payment 0.
async fn open_report(directory: &Path) -> Browser {
    let mut command = create_command(&["sim", ".", "--out", "out"]);
    Exit::run(command.current_dir(directory)).expect_code(0);
    let url = format!("file://{}/out/report.html#0", directory.display());
    Browser::open_link(&url, &[]).await
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn map_counts_the_stalls_names_the_node_that_was_off_and_zooms() {
    let directory = tempfile::tempdir().unwrap();
    let payments = "time_s,payer,payee,amount,timeout_s,method\n5,0,2,100,10,address\n\
        31,0,2,100,10,address\n32,0,2,100,10,address\n33,0,2,100,10,address\n";
    for (name, content) in [
        ("scenario.toml", "name = 'line'\nduration_s = 90\n"),
        ("nodes.csv", "id,kind,x_m,y_m\n0,phone,0,0\n1,kiosk,40,40\n2,phone,80,80\n"),
        ("channels.csv", "node_a,node_b,balance_a,balance_b\n0,1,900,900\n1,2,900,900\n"),
        ("contacts.csv", "start_s,end_s,node_a,node_b\n0,90,0,1\n0,90,1,2\n"),
        ("faults.csv", "time_s,node,kind,duration_s,value\n30,2,reboot,50,\n"),
        ("payments.csv", payments),
    ] {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    let browser = open_report(directory.path()).await;
    browser.find_element("//p[contains(., '3 for phone 2, which was off')]").await;

    let script = "const context = CanvasRenderingContext2D.prototype, [texts, heights] = [[], []];
        const { fillText, fillRect } = context;
        context.fillText = function (text, ...rest) { texts.push(text); fillText.call(this, text, ...rest) };
        context.fillRect = function (x, y, width, height) {
            if (width === height) heights.push(y);
            fillRect.call(this, x, y, width, height);
        };
        document.getElementById('zoom').click();
        document.getElementById('map').scrollIntoView({ block: 'center' });
        const span = Math.max(...heights) - Math.min(...heights);
        return [texts.includes('3'), span > document.getElementById('map').clientHeight / 2]";
    assert_eq!(browser.client.execute(script, vec![]).await.unwrap(), json!([true, true]));
    browser.capture_view("report-map").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn map_lists_each_place_with_its_absent_kiosk_payer_or_sleeping_payee() {
    let directory = tempfile::tempdir().unwrap();
    let payments = "time_s,payer,payee,amount,timeout_s,method\n5,0,3,100,10,address\n\
        31,0,3,100,10,address\n32,0,3,100,10,address\n101,3,0,100,10,address\n151,0,3,100,10,address\n";
    let faults =
        "time_s,node,kind,duration_s,value\n30,1,reboot,40,\n100,3,reboot,20,\n150,3,suspend,30,\n";
    for (name, content) in [
        ("scenario.toml", "name = 'line'\nduration_s = 200\n"),
        (
            "nodes.csv",
            "id,kind,x_m,y_m\n0,phone,0,0\n1,kiosk,30,40\n2,kiosk,200,100\n3,phone,200,120\n",
        ),
        (
            "channels.csv",
            "node_a,node_b,balance_a,balance_b\n0,1,900,900\n1,2,900,900\n2,3,900,900\n",
        ),
        ("contacts.csv", "start_s,end_s,node_a,node_b\n0,200,0,1\n0,200,1,2\n0,200,2,3\n"),
        ("faults.csv", faults),
        ("payments.csv", payments),
    ] {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    let browser = open_report(directory.path()).await;
    for cells in [
        ["3", "kiosk 1, 50 m", "2 for kiosk 1, which was off; 1 for phone 3, which was asleep"],
        ["1", "kiosk 2, 20 m", "1 for phone 3, which was off"],
    ] {
        let [count, place, devices] = cells;
        browser
            .find_element(&format!("//tr[td[1]='{count}'][td[2]='{place}'][td[3]='{devices}']"))
            .await;
    }
    let script = "const map = document.getElementById('map'), { left, top } = map.getBoundingClientRect();
        const { arc } = CanvasRenderingContext2D.prototype, marks = [];
        CanvasRenderingContext2D.prototype.arc = function (x, y, ...rest) { marks.push([x, y]); arc.call(this, x, y, ...rest) };
        dispatchEvent(new Event('resize'));
        const [clientX, clientY] = [left + marks[0][0], top + marks[0][1]];
        return [0, 1, 2].map(() => {
            map.dispatchEvent(new MouseEvent('click', { clientX, clientY }));
            return document.getElementById('payment-index').valueAsNumber;
        }).sort()";
    assert_eq!(browser.client.execute(script, vec![]).await.unwrap(), json!([1, 2, 4]));
    browser.capture_view("report-places").await;
}
