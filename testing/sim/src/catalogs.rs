//! The checkers' view of each coordinator's catalog.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use coordinator::Coordinator;
use coordinator::catalog::Catalog;
use protocol::level::Level;

/// The catalogs by the names of the coordinators' machines, and the highest level that any has been seen at.
#[derive(Clone, Default)]
pub(crate) struct Catalogs(Rc<RefCell<BTreeMap<String, Source>>>, Rc<Cell<Level>>);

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

    /// The highest level that any coordinator has ever applied.
    pub fn highest_level(&self) -> Level {
        if self.1.get() < Level::NEWEST {
            self.1.set(self.all().iter().map(|(_, catalog)| catalog.level()).fold(self.1.get(), Level::max));
        }
        self.1.get()
    }

    pub fn all(&self) -> Vec<(String, Catalog)> {
        self.0.borrow().keys().map(|name| (name.clone(), self.of(name))).collect()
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
        self.catalogs.highest_level();
        let last = Source::Stopped(Box::new(self.catalogs.of(&self.name)));
        self.catalogs.0.borrow_mut().insert(self.name.clone(), last);
    }
}
