#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| bifrost_fuzz::wire::run_script(script));
