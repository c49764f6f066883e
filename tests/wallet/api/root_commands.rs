//! A command that root runs on a service's home leaves that home readable for the service.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};

use crate::support::network::start_single_node;

const SERVICE_UID: u32 = 54321;

#[test]
#[ignore = "needs root"]
fn files_that_root_writes_belong_to_the_owner_of_the_home() {
    let (mut node, _directory) = start_single_node(|_| {});
    let address = node.get_address();
    node.kill();
    let directory = node.home.get_directory();
    let list_paths = || fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    for path in list_paths().chain([directory.to_owned()]) {
        lchown(path, Some(SERVICE_UID), Some(SERVICE_UID)).unwrap();
    }
    for arguments in [
        &["token", "create", "front", "--scope=till"][..],
        &["token", "create", "metrics", "--scope=monitor"],
        &["token", "revoke", "front"],
        &["payee", "add", "Bakery", &address],
    ] {
        node.run(arguments).expect_code(0);
        for path in list_paths() {
            let uid = path.metadata().unwrap().uid();
            assert_eq!(uid, SERVICE_UID, "{} after {arguments:?}", path.display());
        }
    }
}
