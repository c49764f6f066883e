//! The map of a run's report, on a phone's screen.

use serde_json::json;

use crate::support::browser::Browser;
use crate::support::process::{Exit, create_command};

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
    let mut command = create_command(&["sim", ".", "--out", "out"]);
    Exit::run(command.current_dir(&directory)).expect_code(0);
    let url = format!("file://{}/out/report.html#0", directory.path().display());
    let browser = Browser::open_link(&url, &[]).await;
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
