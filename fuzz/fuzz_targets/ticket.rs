//! A ticket that parses prints to text that parses to the same ticket.

#![no_main]

use bifrost_record::Ticket;
use data_encoding::BASE32_NOPAD;

fn check_text(text: &str) {
    if let Ok(ticket) = text.parse::<Ticket>() {
        assert_eq!(ticket.to_string().parse(), Ok(ticket));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_text(&String::from_utf8_lossy(bytes));
    // With a correct checksum, the input reaches the decoder behind it.
    let content = [bytes, &blake3::hash(bytes).as_bytes()[..4]].concat();
    check_text(&format!("bifrost{}", BASE32_NOPAD.encode(&content)));
});
