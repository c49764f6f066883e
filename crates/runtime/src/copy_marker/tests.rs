//! Every subset of the files that a change writes, put back by each copy method, is detected or harmless.

mod commits;

use std::fs;
use std::path::Path;
use std::process::Command;

use meshpay_protocol::{Amount, Identity, Store};

use super::*;
use crate::{Config, TokenFile, TokenScope};

const SEED: [u8; 32] = [1; 32];
const RECORD_KEY: &[u8] = &[250];
const NEW_TOKEN: &str = "0123456789abcdefghijklmnopqrstuvwxyz";

/// The commands that make `backup` from `home`, and that put back the entries `$@` of it.
const COPY_METHODS: [(&str, &str); 6] = [
    ("cp -a home backup", "cd backup && cp -a $@ ../home"),
    ("cp -a home backup", "(cd home && rm -rf $@) && cd backup && cp -a $@ ../home"),
    ("cp -a home backup", "(cd home && rm -rf $@) && cd backup && mv $@ ../home"),
    ("cp -a home backup", "(cd backup && tar -cf - $@) | tar -xf - -C home"),
    ("cp -al home backup", "(cd home && rm -rf $@) && cd backup && mv $@ ../home"),
    ("cp -al home backup", "cd backup && cp -alf $@ ../home"),
];

/// What a started node has loaded.
struct Start {
    token: String,
    list: ChannelList,
    store: MarkedStore,
    is_store_marked: bool,
}

/// Runs the checks of a start, and the first commit of its boot.
fn start_home(home: &Home) -> Start {
    let token = home.load_token().unwrap();
    fs::create_dir_all(home.get_data_directory()).unwrap();
    let store = RedbStore::open_file(&home.get_store_path()).unwrap();
    let list = load_channel_list(home, Identity::from_seed(&SEED).key(), None, false).unwrap();
    detect_store_copy(home, &store, &list).unwrap();
    let mut mark = WriteBatch::default();
    mark.mark_store_as_copy();
    let is_store_marked = mark.records.keys().all(|key| store.get(key).unwrap().is_some());
    let store = MarkedStore::new(home.clone(), store);
    store
        .commit_batch(WriteBatch { needs_new_copy_marker: true, ..WriteBatch::default() })
        .unwrap();
    Start { token, list, store, is_store_marked }
}

fn run_shell(directory: &Path, script: &str, arguments: &[&str]) {
    let mut command = Command::new("sh");
    command.current_dir(directory).args(["-c", script, "sh", &arguments.join(" ")]);
    assert!(command.status().unwrap().success(), "{script} {arguments:?}");
}

/// Makes `change` after a backup, and expects `is_safe` after each restore of some of `entries`. `is_safe` gets
/// the owner's token from before the backup.
fn check_restores(
    entries: &[&str],
    change: impl Fn(&Home, Start),
    is_safe: impl Fn(&Home, Start, &str) -> bool,
) {
    let list_subset = |mask: usize| {
        Vec::from_iter((0..entries.len()).filter(|it| mask >> it & 1 == 1).map(|it| entries[it]))
    };
    for subset in (1..1 << entries.len()).map(list_subset).chain([vec!["*"]]) {
        for (backup_script, restore_script) in COPY_METHODS {
            let directory = tempfile::tempdir().unwrap();
            let home = Home::new(directory.path().join("home"));
            home.initialize(&SEED, &Config::default()).unwrap();
            TokenFile::new(&home).create_token("till".into(), TokenScope::Till).unwrap();
            let start = start_home(&home);
            let old_token = start.token.clone();
            run_shell(directory.path(), backup_script, &[]);
            change(&home, start);
            run_shell(directory.path(), restore_script, &subset);
            let is_safe = is_safe(&home, start_home(&home), &old_token);
            assert!(is_safe, "undetected: {subset:?} by `{backup_script}`, `{restore_script}`");
        }
    }
}

#[test]
fn restore_of_the_channel_list_is_detected_or_harmless() {
    check_restores(
        &["channels.bin", "channels.witness-*"],
        |_, Start { list, store, .. }| {
            let channel_list = Some(ChannelList { later_payouts: Amount(1), ..list });
            store.commit_batch(WriteBatch { channel_list, ..WriteBatch::default() }).unwrap();
        },
        |_, start, _| start.list.is_restored || start.list.later_payouts == Amount(1),
    );
}

#[test]
fn restore_of_the_store_is_detected_or_harmless() {
    check_restores(
        &["data", "store.witness-*"],
        |_, start| {
            let records = [(RECORD_KEY.to_vec(), Some(vec![1]))].into();
            let batch =
                WriteBatch { records, needs_new_copy_marker: true, ..WriteBatch::default() };
            start.store.commit_batch(batch).unwrap();
        },
        |_, start, _| {
            start.is_store_marked || start.store.records.get(RECORD_KEY).unwrap().is_some()
        },
    );
}

#[test]
fn no_restore_revives_a_scoped_token() {
    check_restores(
        &["tokens.toml", "tokens.witness-*"],
        |home, _| TokenFile::new(home).revoke_token("till").unwrap(),
        |home, _, _| TokenFile::new(home).list_tokens().unwrap().is_empty(),
    );
}

#[test]
fn no_restore_revives_an_owner_token() {
    check_restores(
        &["api.token", "api.history", "api.witness-*"],
        |home, start| {
            drop(start);
            write_durably(&home.get_token_path(), NEW_TOKEN.as_bytes()).unwrap();
            assert_eq!(start_home(home).token, NEW_TOKEN);
        },
        |home, start, old_token| {
            start.token != old_token && home.read_token().unwrap() == start.token
        },
    );
}

#[test]
fn renamed_home_is_no_copy() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| Home::new(directory.path().join(name)));
    first.initialize(&SEED, &Config::default()).unwrap();
    let token = first.read_token().unwrap();
    TokenFile::new(&first).create_token("till".into(), TokenScope::Till).unwrap();
    fs::rename(first.get_directory(), second.get_directory()).unwrap();
    for _ in 0..3 {
        let start = start_home(&second);
        assert!(!start.list.is_restored && !start.is_store_marked && start.token == token);
        assert_eq!(TokenFile::new(&second).list_tokens().unwrap().len(), 1);
    }
}

#[test]
fn interrupted_replacement_of_a_marker_makes_no_copy() {
    // Each of three replacements stops before or after the write of the guarded file, or completes.
    for mut code in 0..5_u32.pow(3) {
        let directory = tempfile::tempdir().unwrap();
        let (markers, mut stored) = (CopyMarkers::new(directory.path(), "marker-"), None);
        for _ in 0..3 {
            let mut step_count = code % 5;
            code /= 5;
            let mut take_step = || step_count.checked_sub(1).map(|it| step_count = it).ok_or(());
            let record_id = |id| {
                take_step()?;
                stored = Some(id);
                take_step()
            };
            markers.replace_marker(record_id, |cause| panic!("{cause}")).ok();
            assert!(!markers.is_copy(stored).unwrap(), "{stored:?}");
        }
    }
}

#[test]
fn scoped_token_stays_valid_during_edits_of_others() {
    let directory = tempfile::tempdir().unwrap();
    let file = TokenFile::new(&Home::new(directory.path()));
    let token = file.create_token("till".into(), TokenScope::Till).unwrap();
    std::thread::scope(|scope| {
        let editor = scope.spawn(|| {
            for _ in 0..30 {
                file.create_token("other".into(), TokenScope::Till).unwrap();
                file.revoke_token("other").unwrap();
            }
        });
        while !editor.is_finished() {
            assert!(file.list_tokens().unwrap().contains(&token));
        }
    });
}
