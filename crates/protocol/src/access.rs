//! Who may ask for what. `docs/security.md` has the whole picture.

use std::fmt;
use std::ops::BitOr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{FileId, FilePath};

/// What it takes to make a request. In a cluster without credentials, anyone may make any.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access<'a> {
    Anyone,
    /// A token with one of these rights over the path.
    Path(Rights, &'a FilePath),
    /// A token with the admin right over both.
    Move(&'a FilePath, &'a FilePath),
    /// A token with one of these rights over wherever the file is now. At a chunkserver, a file token that says so.
    File(Rights, FileId),
    /// A token with one of these rights, whatever its scope.
    Somewhere(Rights),
    /// A monitor's certificate, or a token that may read everything.
    Observer,
    /// A token with the admin right over everything.
    Admin,
    /// This and the rest take a certificate, and no token will do.
    Operator,
    Chunkserver,
    Coordinator,
    Gateway,
    Backup,
}

impl Access<'_> {
    /// Whether it takes more than the rights to read, append and observe, and isn't between nodes.
    pub fn is_administrative(self) -> bool {
        match self {
            Self::Path(rights, _) | Self::File(rights, _) => rights == Rights::ADMIN,
            Self::Move(..) | Self::Admin | Self::Operator | Self::Backup => true,
            Self::Anyone | Self::Somewhere(_) | Self::Observer => false,
            Self::Chunkserver | Self::Coordinator | Self::Gateway => false,
        }
    }
}

/// What a certificate says that its holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Coordinator,
    Chunkserver,
    /// A gateway has no rights over files: it forwards the token of each request.
    Gateway,
    Operator,
    Monitor,
    /// It only takes backups. No follower relays those, so no message names this role.
    #[serde(skip)]
    Backup,
}

impl Role {
    pub const ALL: [Self; 6] =
        [Self::Coordinator, Self::Chunkserver, Self::Gateway, Self::Operator, Self::Monitor, Self::Backup];

    pub fn may(self, access: Access) -> bool {
        match (self, access) {
            (_, Access::Anyone) | (Self::Coordinator, _) => true,
            (Self::Operator, _) => !matches!(access, Access::Chunkserver | Access::Coordinator),
            (Self::Chunkserver, Access::Chunkserver) | (Self::Monitor, Access::Observer) => true,
            (Self::Gateway, Access::Gateway) | (Self::Backup, Access::Backup) => true,
            _ => false,
        }
    }

    /// Whether no limit applies to what a caller of this role may make a node do.
    pub fn is_trusted(self) -> bool {
        matches!(self, Self::Coordinator | Self::Chunkserver | Self::Operator)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Chunkserver => "chunkserver",
            Self::Gateway => "gateway",
            Self::Operator => "operator",
            Self::Monitor => "monitor",
            Self::Backup => "backup",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, &'static str> {
        let role = Self::ALL.into_iter().find(|role| role.name() == text);
        role.ok_or("expected coordinator, chunkserver, gateway, operator, monitor or backup")
    }
}

/// A set of rights. Appending doesn't imply reading, and admin implies both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights(pub(crate) u8);

impl Rights {
    pub const READ: Self = Self(1);
    pub const APPEND: Self = Self(2);
    pub const ADMIN: Self = Self(4);
    pub const ANY: Self = Self(7);
    const NAMES: [(Self, &str); 3] = [(Self::READ, "read"), (Self::APPEND, "append"), (Self::ADMIN, "admin")];

    pub fn cover_one_of(self, needed: Self) -> bool {
        self.0 & (needed | Self::ADMIN).0 != 0
    }
}

impl BitOr for Rights {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl fmt::Display for Rights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let held = Self::NAMES.iter().filter(|(right, _)| self.0 & right.0 != 0);
        f.write_str(&held.map(|(_, name)| *name).collect::<Vec<_>>().join(","))
    }
}

impl FromStr for Rights {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, &'static str> {
        text.split(',').try_fold(Self(0), |rights, word| {
            let found = Self::NAMES.iter().find(|(_, name)| *name == word);
            Ok(rights | found.ok_or("expected read, append or admin, or several with commas between")?.0)
        })
    }
}
