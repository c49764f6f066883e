//! An ordinary commit exposes every older copy of the store, and no crash makes the current store a copy.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use super::*;

const STORE_ENTRIES: [&str; 2] = ["data", "store.witness-*"];

fn commit_record(store: &MarkedStore, value: u8) {
    let records = [(RECORD_KEY.to_vec(), Some(vec![value]))].into();
    store.commit_batch(WriteBatch { records, ..WriteBatch::default() }).unwrap();
}

fn is_detected_or_current(_: &Home, start: Start, _: &str) -> bool {
    start.is_store_marked || start.store.records.get(RECORD_KEY).unwrap().is_some()
}

fn create_home() -> (tempfile::TempDir, Home) {
    let directory = tempfile::tempdir().unwrap();
    let home = Home::new(directory.path().join("home"));
    home.initialize(&SEED, &Config::default()).unwrap();
    (directory, home)
}

fn find_marker_path(home: &Home) -> PathBuf {
    let paths = fs::read_dir(home.get_directory()).unwrap().map(|entry| entry.unwrap().path());
    let paths = Vec::from_iter(paths.filter(|it| it.to_string_lossy().contains("store.witness-")));
    let [path] = paths.try_into().expect("the store has one marker");
    path
}

#[test]
fn restore_that_undoes_the_last_commit_before_a_kill_is_detected() {
    check_restores(&STORE_ENTRIES, |_, it| commit_record(&it.store, 1), is_detected_or_current);
}

#[test]
fn restore_without_birth_times_is_detected_after_the_sync_of_the_marker() {
    let change = |_: &Home, Start { store, .. }| {
        store.disable_renames();
        commit_record(&store, 1);
        store.sync_marker().unwrap();
    };
    check_restores(&STORE_ENTRIES, change, is_detected_or_current);
}

#[test]
fn restore_that_deletes_later_files_is_detected() {
    let (directory, home) = create_home();
    let store = start_home(&home).store;
    run_shell(directory.path(), "cp -a home backup", &[]);
    commit_record(&store, 1);
    drop(store);
    run_shell(directory.path(), "rm home/store.witness-* && cp -a backup/. home", &[]);
    assert!(start_home(&home).is_store_marked);
}

#[test]
fn commits_and_syncs_create_no_marker() {
    let (_directory, home) = create_home();
    let store = start_home(&home).store;
    // An open file keeps its inode number from being reused.
    let marker = fs::File::open(find_marker_path(&home)).unwrap();
    for value in 0..10 {
        commit_record(&store, value);
        store.sync_marker().unwrap();
    }
    let inode_number = fs::metadata(find_marker_path(&home)).unwrap().ino();
    assert_eq!(inode_number, marker.metadata().unwrap().ino());
}

#[test]
fn power_loss_that_undoes_renames_makes_no_copy() {
    let (_directory, home) = create_home();
    for lost_rename_count in 0..=4 {
        let Start { store, is_store_marked, .. } = start_home(&home);
        assert!(!is_store_marked, "before the loss of {lost_rename_count} renames");
        let mut paths = vec![find_marker_path(&home)];
        for value in 0..4 {
            commit_record(&store, value);
            paths.insert(0, find_marker_path(&home));
        }
        fs::rename(&paths[0], &paths[lost_rename_count]).unwrap();
    }
    assert!(!start_home(&home).is_store_marked);
}

#[test]
fn commit_replaces_a_deleted_marker() {
    let (_directory, home) = create_home();
    let store = start_home(&home).store;
    fs::remove_file(find_marker_path(&home)).unwrap();
    commit_record(&store, 1);
    drop(store);
    assert!(!start_home(&home).is_store_marked);
}

#[test]
fn hard_link_does_not_bring_a_renamed_marker_back() {
    let (directory, home) = create_home();
    let store = start_home(&home).store;
    let script = "mkdir backup && cp -a home/data backup && ln home/store.witness-* backup";
    run_shell(directory.path(), script, &[]);
    commit_record(&store, 1);
    drop(store);
    run_shell(directory.path(), "rm -r home/data home/store.witness-* && mv backup/* home", &[]);
    assert!(start_home(&home).is_store_marked);
}

#[test]
#[should_panic(expected = "the restore is undetected")]
fn restore_that_undoes_the_last_commit_before_a_power_loss_is_detected() {
    let (directory, home) = create_home();
    let store = start_home(&home).store;
    let synced_path = find_marker_path(&home);
    run_shell(directory.path(), "cp -a home backup", &[]);
    commit_record(&store, 1);
    drop(store);
    // The power fails before `sync_marker`, and the file system loses the rename.
    fs::rename(find_marker_path(&home), synced_path).unwrap();
    run_shell(directory.path(), "cp -a backup/. home", &[]);
    assert!(start_home(&home).is_store_marked, "the restore is undetected");
}
