//! Reports the tests that cannot run on this machine. The tests of other crates include this file.
#![allow(dead_code, reason = "no crate needs every function")]

use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, UdpSocket};

/// The start of each line that reports a skipped test.
pub const SKIP_PREFIX: &str = "SKIPPED ";

/// `EAFNOSUPPORT` on Linux, for which [`ErrorKind`] has no variant.
const UNSUPPORTED_FAMILY_ERROR: i32 = 97;

/// Prints the name of the current test and `reason`, for a feature that the kernel does not offer.
pub fn report_skip(reason: &str) {
    let thread = std::thread::current();
    print_uncaptured(&format!(
        "{SKIP_PREFIX}{}: {reason}",
        thread.name().unwrap_or_default()
    ));
}

/// Prints `line` even if the test passes, unlike `eprintln!`.
pub fn print_uncaptured(line: &str) {
    std::io::stderr()
        .write_all(format!("{line}\n").as_bytes())
        .unwrap();
}

/// Returns `PATH` with the directories of the administrator's programs.
pub fn get_search_path() -> String {
    std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin"
}

/// Returns whether all of `programs` are installed, and otherwise reports a skip.
///
/// # Panics
/// If one is missing and the variable `CI` is `true`.
pub fn check_programs(programs: &[&str]) -> bool {
    let directories = Vec::from_iter(std::env::split_paths(&get_search_path()));
    let is_installed = |name| directories.iter().any(|path| path.join(name).is_file());
    let Some(program) = programs.iter().find(|name| !is_installed(**name)) else {
        return true;
    };
    let is_required = std::env::var_os("CI").is_some_and(|value| value == "true");
    assert!(
        !is_required,
        "{program} is not installed, and CI=true forbids a skip"
    );
    report_skip(&format!("{program} is not installed"));
    false
}

/// Returns whether this machine has the IP address of `address`, and otherwise reports a skip.
pub fn check_address(address: SocketAddr) -> bool {
    let Err(error) = UdpSocket::bind(address) else {
        return true;
    };
    assert!(
        error.kind() == ErrorKind::AddrNotAvailable
            || error.raw_os_error() == Some(UNSUPPORTED_FAMILY_ERROR),
        "cannot bind {address}: {error}"
    );
    report_skip(&format!("this machine lacks the address {}", address.ip()));
    false
}
