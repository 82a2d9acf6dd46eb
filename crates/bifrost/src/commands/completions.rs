//! Shell completion scripts.

use std::io::{self, Write};

use clap::CommandFactory;
use clap_complete::Shell;

use crate::{CommandLine, Context};

/// Print the completion script for a shell
#[derive(clap::Args)]
pub struct Completions {
    shell: Shell,
}

impl Completions {
    pub fn run(self, _: &Context) -> anyhow::Result<()> {
        // The generator panics on a write error, such as a closed pipe.
        let mut script = Vec::new();
        clap_complete::generate(
            self.shell,
            &mut CommandLine::command(),
            "bifrost",
            &mut script,
        );
        Ok(io::stdout().write_all(&script)?)
    }
}
