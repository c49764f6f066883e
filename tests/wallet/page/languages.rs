//! The catalogs, and the page in Spanish.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_runtime::model::Message;

use crate::api::http::send_request;
use crate::cli::funds::stop_kiosk;
use crate::payments::reservations::start_town_of;
use crate::support::browser::Browser;
use crate::support::camera::Camera;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, start_single_node};
use crate::town::status::{VENDOR, start_storm};

const PAGE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/crates/daemon/page");
const VENDOR_NAME: &str = "Panadería Rosa";
/// The words of Spanish dates, which the browser formats.
const DATE_WORDS: &str = "ene feb mar abr may jun jul ago sept oct nov dic p m";

fn fetch_catalog(node: &Node, language: &str) -> BTreeMap<String, String> {
    let response = send_request(node, "GET", &format!("/locales/{language}.json"), "");
    serde_json::from_str(&response.body).unwrap()
}

fn list_placeholders(template: &str) -> BTreeSet<&str> {
    template.split(['{', '}']).skip(1).step_by(2).collect()
}

fn list_words(text: &str) -> BTreeSet<String> {
    let words = text.split(|it: char| !it.is_alphanumeric());
    words.filter(|word| word.contains(char::is_alphabetic)).map(str::to_lowercase).collect()
}

#[test]
fn catalogs_have_the_same_keys_and_cover_every_code_and_every_text_of_the_page() {
    let (node, _directory) = start_single_node(|_| {});
    let [english, spanish] = ["en", "es"].map(|language| fetch_catalog(&node, language));
    assert_eq!(Vec::from_iter(english.keys()), Vec::from_iter(spanish.keys()));
    for (code, template) in Message::list_templates() {
        assert_eq!(english[&format!("node.{code}")], template);
    }
    for (key, template) in &english {
        // A translation may leave out what is English or hexadecimal. The page folds that away.
        let mut expected = list_placeholders(template);
        expected.retain(|name| !["detail", "payment_id"].contains(name));
        assert_eq!(list_placeholders(&spanish[key]), expected, "{key}");
    }
    let paths = std::fs::read_dir(PAGE_DIRECTORY).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "js" || it == "html"));
    let source = String::from_iter(paths.map(|path| std::fs::read_to_string(path).unwrap()));
    let source = String::from_iter(source.split_whitespace());
    for call in source.split("translate(\"").skip(1) {
        let key = call.split('"').next().unwrap();
        assert!(english.contains_key(key), "the catalog lacks {key}");
    }
    for key in english.keys().filter(|key| !key.starts_with("node.")) {
        let is_named = source.contains(&format!("\"{}\"", key.trim_end_matches("_one")));
        let is_built = source.contains(&format!("`{}.${{", key.rsplit_once('.').unwrap().0));
        assert!(is_named || is_built, "the page does not use {key}");
    }
}

/// A wallet in a browser that prefers Spanish.
struct SpanishWallet {
    browser: Browser,
    camera: Camera,
    vocabulary: BTreeSet<String>,
}

impl SpanishWallet {
    async fn open(node: &Node) -> Self {
        let catalog = fetch_catalog(node, "es");
        let texts = catalog.values().flat_map(|template| template.split(['{', '}']).step_by(2));
        let vocabulary = texts.chain([VENDOR_NAME, DATE_WORDS]).flat_map(list_words).collect();
        let camera = Camera::create();
        Self { browser: camera.open_wallet(node, "es-MX").await, camera, vocabulary }
    }

    /// Waits for `expected`, and checks that every visible word is Spanish.
    async fn expect_screen(&self, name: &str, expected: &str) {
        self.browser.wait_for_text(expected).await;
        let mut text = self.browser.read_view().await;
        assert!(text.contains(expected), "{expected:?} is folded away in {text}");
        text += &format!(" {}", self.browser.find_element("//nav").await.text().await.unwrap());
        let words = list_words(&text);
        let foreign_words = Vec::from_iter(words.difference(&self.vocabulary));
        assert!(foreign_words.is_empty(), "{foreign_words:?} in {text}");
        self.browser.capture_view(&format!("es-{name}")).await;
    }

    async fn scan_code(&self, code: &str) {
        self.camera.show_code(code);
        self.browser.click_labels(["Saldo", "Escanear y pagar"]).await;
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn two_taps_pay_in_spanish() {
    let network = Network::start_line(3);
    let [payer, _, payee] = &network.nodes[..] else { panic!("expected three nodes") };
    payee.run_json(&["name", VENDOR_NAME]);
    let (resident, vendor) = (SpanishWallet::open(payer).await, SpanishWallet::open(payee).await);
    vendor.browser.click_label("Cobrar").await;
    vendor.expect_screen("till-form", "Ventas de hoy").await;
    vendor.browser.fill_field("amount", "2,50").await;
    vendor.browser.click_label("Crear cobro").await;
    vendor.expect_screen("till-open", "Esperando el pago").await;
    resident.camera.show_code(&vendor.browser.scan_code("es-till-code").await);
    resident.expect_screen("balance", "Puedes pagar a cualquiera").await;

    resident.browser.click_label("Escanear y pagar").await;
    resident.browser.wait_for_row("Comisión", "0.02").await;
    resident.browser.locate_label("Pagar ahora").await;
    resident.expect_screen("confirmation", "sin verificar").await;
    resident.browser.click_label("Pagar ahora").await;

    resident.expect_screen("paid", "Pagado").await;
    vendor.expect_screen("till-paid", "Pagado").await;
    assert_eq!(network.get_idle_balances()[0], DEPOSIT_CENTS - 250 - FEE_CENTS);
    for (tab, name, expected) in
        [("Historial", "history", VENDOR_NAME), ("Canales", "channels", "Abierto")]
    {
        resident.browser.click_label(tab).await;
        resident.expect_screen(name, expected).await;
    }
    let menu = resident.browser.find_element("//select").await;
    menu.select_by_value("en").await.unwrap();
    resident.browser.wait_for_text("Yours").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn common_refusals_are_in_spanish() {
    let mut network = start_town_of(3);
    let [payer, relay, payee] = &network.nodes[..] else { panic!("expected three nodes") };
    payer.run_json(&["payee", "add", VENDOR_NAME, &payee.get_address()]);
    let create_invoice = |amount| payee.create_invoice(amount, "").1;
    let expired = payee.run_json(&["invoice", "1.00", "--lifetime=1"])["text"].take();
    let (cancelled_id, cancelled) = payee.create_invoice("1.00", "");
    payee.run(&["cancel", &cancelled_id]);
    let paid = create_invoice("1.00");
    payer.run_json(&["pay", &paid]);
    payer.run_json(&["reservation", "open", VENDOR_NAME, "6.00"]);
    relay.run_json(&["pay", &payee.get_address(), "80.00"]);
    let wallet = SpanishWallet::open(payer).await;
    for (name, code, expected) in [
        ("own", payer.get_address(), "Este es tu propio código. Escanea"),
        ("damaged", paid[..paid.len() - 1].to_owned(), "Este código está incompleto"),
        ("foreign", "https://example.com".to_owned(), "Este no es un código de meshpay"),
        ("paid-before", paid, "Ya pagaste esto"),
        ("cancelled", cancelled, "Quien cobra canceló este cobro."),
        ("too-much", create_invoice("500.00"), "Tienes "),
        ("payee-full", create_invoice("50.00"), "Quien cobra no puede recibir"),
        ("expired", expired.as_str().unwrap().to_owned(), "Este código de cobro venció"),
    ] {
        wallet.scan_code(&code).await;
        wallet.expect_screen(name, expected).await;
    }

    let invoice = create_invoice("6.50");
    stop_kiosk(&mut network);
    wallet.scan_code(&invoice).await;
    wallet.expect_screen("reservation-short", "A la reserva le faltan 0.50.").await;
    wallet.browser.click_label("Comisión y tiempo de espera").await;
    wallet.browser.fill_field("timeout", "").await;
    wallet.browser.click_label("Intentarlo igualmente").await;
    wallet.expect_screen("no-timeout", "El tiempo de espera no es válido").await;
    wallet.browser.fill_field("timeout", "2").await;
    wallet.browser.click_label("Intentarlo igualmente").await;
    wallet.expect_screen("failed", "No pagado").await;
    wallet.expect_screen("failed", "A la reserva le faltan 0.50.").await;
    wallet.browser.click_label("Saldo").await;
    wallet.expect_screen("outage", "Tu quiosco de canal").await;
    network.nodes[0].kill();
    wallet.expect_screen("node-off", "La billetera no responde").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn town_status_is_in_spanish() {
    let town = start_storm();
    let mut hall = SpanishWallet::open(&town.nodes["hall"]).await;
    let names = town.nodes.keys().map(|name| name.as_ref());
    // The browser formats the durations.
    hall.vocabulary.extend(names.chain(["segundo segundos minutos"]).flat_map(list_words));
    hall.browser.click_label("Ver el pueblo").await;
    hall.browser.wait_for_row("north", "Caído").await;
    hall.browser.wait_for_row(VENDOR, "Casi lleno").await;
    hall.browser.find_element("//*[contains(text(), 'batería al 12 %, 0 de 2 pagos')]").await;
    hall.expect_screen("town-status", "Responde. Datos de hace").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn acceptance_without_the_ledger_is_refused_in_plain_spanish() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let [own, peer] = [0, 1].map(|index| network.nodes[index].get_address());
    for address in [&own, &peer] {
        network.run_ledger_command(&["fund", address, "5.00"]);
    }
    network.nodes[1].run(&["channel", "open", &own, "5.00", "--peer-deposit", "5.00"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    network.kill_ledger();
    let wallet = SpanishWallet::open(&network.nodes[0]).await;
    wallet.browser.click_labels(["Canales", "Aceptar"]).await;
    wallet.expect_screen("accept-offline", "No hay conexión con el registro").await;
}
