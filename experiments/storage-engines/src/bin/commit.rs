//! `commit DIRECTORY THREAD_COUNT`: ways to make 1,300 bytes durable. Each thread has its own file,
//! and all commit at the same moment, as peers on one disk do when an edit reaches them.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::fs::{FallocateFlags, OFlags};
use storage_engines::{format_latencies, read_process_value};

const RECORD_BYTES: usize = 1300;
const COMMIT_COUNT: usize = 100;
const FILE_BYTES: usize = 256 << 10;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let (directory, thread_count) = (&arguments[1], arguments[2].parse()?);
    for method in [
        "append",
        "fallocate",
        "overwrite",
        "direct",
        "direct+append",
    ] {
        let barrier = &Barrier::new(thread_count);
        let files: Vec<_> = (0..thread_count)
            .map(|index| create_files(&format!("{directory}/commit-{index}"), method))
            .collect::<Result<_>>()?;
        let written_before = read_process_value("io", "write_bytes");
        let latencies = std::thread::scope(|scope| {
            let threads = files
                .iter()
                .map(|files| scope.spawn(move || run_commits(files, method, barrier)));
            let threads = Vec::from_iter(threads).into_iter();
            Vec::from_iter(threads.flat_map(|thread| thread.join().unwrap().unwrap()))
        });
        let written =
            (read_process_value("io", "write_bytes") - written_before) / latencies.len() as u64;
        println!(
            "{method}: {}, {written} B per commit",
            format_latencies(latencies)
        );
    }
    Ok(())
}

fn create_files(path: &str, method: &str) -> Result<(File, File)> {
    let mut file = File::create(path)?;
    match method {
        "append" => {}
        "fallocate" => rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, FILE_BYTES as u64)?,
        // Page by page, or the kernel would cache, and later write, larger folios.
        _ => (0..FILE_BYTES as u64)
            .step_by(4096)
            .try_for_each(|offset| file.write_all_at(&[0; 4096], offset))?,
    }
    file.sync_all()?;
    if method.starts_with("direct") {
        file = File::options()
            .write(true)
            .custom_flags(OFlags::DIRECT.bits() as i32)
            .open(path)?;
    }
    Ok((file, File::create(format!("{path}.log"))?))
}

fn run_commits(
    (file, log): &(File, File),
    method: &str,
    barrier: &Barrier,
) -> Result<Vec<Duration>> {
    let storage = vec![1; 8192];
    let length = if method.starts_with("direct") {
        RECORD_BYTES.next_multiple_of(512)
    } else {
        RECORD_BYTES
    };
    let record = &storage[storage.as_ptr().align_offset(4096)..][..length];
    let run_commit = |index| {
        std::thread::sleep(Duration::from_millis(20));
        barrier.wait();
        let started_at = Instant::now();
        if method == "direct+append" {
            log.write_all_at(&record[..RECORD_BYTES], (index * RECORD_BYTES) as u64)?;
        }
        file.write_all_at(record, (index * length) as u64)?;
        file.sync_data()?;
        Ok(started_at.elapsed())
    };
    (0..COMMIT_COUNT).map(run_commit).collect()
}
