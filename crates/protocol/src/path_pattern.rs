//! Which paths a directory or a pattern stands for.

use glob::Pattern;

use crate::FilePath;

const WILDCARDS: [char; 3] = ['*', '?', '['];

/// All the files beneath a directory, or beneath whatever a pattern matches.
#[derive(Clone, Debug)]
pub struct PathPattern {
    /// As the caller gave it.
    pub path: FilePath,
    /// The directory that every such file is beneath.
    pub root: FilePath,
    /// What the names below the root have to match. `None` is `**`, which matches any number of names.
    names: Vec<Option<Pattern>>,
}

impl PathPattern {
    pub fn beneath(path: FilePath) -> Self {
        Self { root: path.clone(), path, names: Vec::new() }
    }

    /// `None` if the path has no wildcard, or isn't a valid pattern.
    pub fn with_wildcards(path: FilePath) -> Option<Self> {
        path.as_str().contains(WILDCARDS).then_some(())?;
        let plain = Vec::from_iter(path.names().take_while(|name| !name.contains(WILDCARDS)));
        let parse = |name| if name == "**" { Some(None) } else { Pattern::new(name).ok().map(Some) };
        let names = path.names().skip(plain.len()).map(parse).collect::<Option<_>>()?;
        Some(Self { root: format!("/{}", plain.join("/")).parse().ok()?, names, path })
    }

    pub fn is_pattern(&self) -> bool {
        !self.names.is_empty()
    }

    pub fn takes(&self, file: &FilePath) -> bool {
        // The numbers of the pattern's names that the file's may have used up so far, in order.
        let mut used = self.past_empty_matches(vec![0]);
        for name in file.names().skip(self.root.names().count()) {
            let step = |count: usize| match self.names.get(count) {
                Some(Some(pattern)) => pattern.matches(name).then_some(count + 1),
                Some(None) | None => Some(count),
            };
            used = self.past_empty_matches(used.into_iter().filter_map(step).collect());
        }
        file.is_within(&self.root) && used.contains(&self.names.len())
    }

    fn past_empty_matches(&self, used: Vec<usize>) -> Vec<usize> {
        let mut all: Vec<usize> = Vec::new();
        for count in used {
            if all.last().is_none_or(|last| *last < count) {
                all.extend(count..=count + self.names[count..].iter().take_while(|it| it.is_none()).count());
            }
        }
        all
    }
}

#[test]
fn a_pattern_takes_what_it_matches_and_all_beneath_that() {
    let files =
        ["/l/a.log", "/l/é.log", "/l/a.log.1", "/l/d1/a.log", "/l/d1/e/b.log", "/l/d2/c", "/l/*", "/m/a.log"];
    for (pattern, taken) in [
        ("/l/*.log", &["/l/a.log", "/l/é.log"][..]),
        ("/l/?.log", &["/l/a.log", "/l/é.log"]),
        ("/l/d[0-1]", &["/l/d1/a.log", "/l/d1/e/b.log"]),
        ("/l/d[!1]/*", &["/l/d2/c"]),
        ("/*/a.log", &["/l/a.log", "/m/a.log"]),
        ("/l/**/[ab].log", &["/l/a.log", "/l/d1/a.log", "/l/d1/e/b.log"]),
        ("/**/**/d*/**/*.log", &["/l/d1/a.log", "/l/d1/e/b.log"]),
        ("/l/[*]", &["/l/*"]),
    ] {
        let selection = PathPattern::with_wildcards(pattern.parse().unwrap()).unwrap();
        let found = files.into_iter().filter(|file| selection.takes(&file.parse().unwrap()));
        assert_eq!(Vec::from_iter(found), taken, "{pattern}");
    }
    assert!(PathPattern::with_wildcards("/l/a[".parse().unwrap()).is_none());
}
