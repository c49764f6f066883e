//! Transparent huge pages for a large simulation, whose time goes mostly to cache and TLB misses
//! (`journal/measurements/simulator-speed.md`).

use std::os::unix::process::CommandExt;
use std::process::Command;

/// The allocator reads this variable before `main`. 2 enables huge pages and never splits them.
const ALLOCATOR_VARIABLE: (&str, &str) = ("MIMALLOC_ALLOW_THP", "2");

/// Replaces this process with the same command on huge pages. It returns if the variable is already
/// set or the system refuses, and the simulation then runs as it is.
pub fn restart_with_huge_pages() {
    let (name, value) = ALLOCATOR_VARIABLE;
    if std::env::var_os(name).is_none()
        && rustix::thread::disable_transparent_huge_pages(false).is_ok()
        && let Ok(path) = std::env::current_exe()
    {
        let _error = Command::new(path).args(std::env::args_os().skip(1)).env(name, value).exec();
    }
}
