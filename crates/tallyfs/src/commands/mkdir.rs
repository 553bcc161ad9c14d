use anyhow::Result;
use protocol::FilePath;

use crate::Global;

/// Make directories, and any that are missing above them
#[derive(clap::Args)]
pub struct Mkdir {
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<FilePath>,
    /// Always so, and accepted out of habit
    #[arg(short = 'p', long = "parents")]
    _parents: bool,
}

impl Mkdir {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        for (index, path) in self.paths.iter().enumerate() {
            match client.make_directory(path.as_str()).await {
                Err(error) if index > 0 && error.is_transient() => {
                    return Err(error.after(&format!("the directories before {path} were made")).into());
                }
                made => made?,
            }
        }
        Ok(())
    }
}
