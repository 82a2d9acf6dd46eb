//! What the suite reports for a test whose program is not installed.

use std::process::Command;

use crate::skip::{SKIP_PREFIX, check_programs};

const INNER_RUN_VARIABLE: &str = "BIFROST_TEST_MISSING_PROGRAM";

#[test]
fn missing_program_fails_in_ci_and_is_a_named_skip_elsewhere() {
    if let Ok(program) = std::env::var(INNER_RUN_VARIABLE) {
        return assert!(!check_programs(&["sh", &program]));
    }
    let test_name = std::thread::current().name().unwrap().to_owned();
    let [in_ci, elsewhere] = ["true", ""].map(|value| {
        Command::new(std::env::current_exe().unwrap())
            .args(["--exact", &test_name])
            .envs([(INNER_RUN_VARIABLE, "bifrost-absent"), ("CI", value)])
            .output()
            .unwrap()
    });
    assert!(!in_ci.status.success() && elsewhere.status.success());
    assert_eq!(
        String::from_utf8_lossy(&elsewhere.stderr),
        format!("{SKIP_PREFIX}{test_name}: bifrost-absent is not installed\n")
    );
}
