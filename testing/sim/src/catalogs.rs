//! The checkers' view of each coordinator's catalog.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use coordinator::Coordinator;
use coordinator::catalog::Catalog;

/// By the names of the coordinators' machines.
#[derive(Clone, Default)]
pub(crate) struct Catalogs(Rc<RefCell<BTreeMap<String, Source>>>);

enum Source {
    Running(Rc<Coordinator>),
    /// The nemesis may stop a coordinator after it has sent a reply, and before the wiretap has judged that.
    Stopped(Box<Catalog>),
}

/// Keeps a running coordinator's catalog in view. Dropping it lets go of the coordinator, and keeps a copy.
pub(crate) struct Shown {
    catalogs: Catalogs,
    name: String,
}

impl Catalogs {
    pub fn show(&self, name: &str, coordinator: Rc<Coordinator>) -> Shown {
        self.0.borrow_mut().insert(name.to_owned(), Source::Running(coordinator));
        Shown { catalogs: self.clone(), name: name.to_owned() }
    }

    /// Panics unless that coordinator has been started.
    pub fn of(&self, name: &str) -> Catalog {
        match &self.0.borrow()[name] {
            Source::Running(coordinator) => coordinator.catalog(),
            Source::Stopped(catalog) => Catalog::clone(catalog),
        }
    }
}

impl Drop for Shown {
    fn drop(&mut self) {
        let last = Source::Stopped(Box::new(self.catalogs.of(&self.name)));
        self.catalogs.0.borrow_mut().insert(self.name.clone(), last);
    }
}
