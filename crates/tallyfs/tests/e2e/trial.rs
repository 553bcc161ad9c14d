//! A crowd of writers on a full-sized cluster, checked against everything that they were told.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use load::{Crowd, Offer, Window, Workload};
use local::Shape;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::harness::{Cluster, TIMEOUT};

/// A trial takes thousands of sockets and several cores, so only a few run at once.
static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(8).min(4)));

pub const MB: u64 = 1_000_000;

pub struct Trial {
    pub cluster: Cluster,
    pub crowd: Crowd,
    _turn: SemaphorePermit<'static>,
}

impl Trial {
    /// Records are of 1 to 256 KiB, and the writers of a lone file are independent clients.
    pub async fn new(chunk_mib: u32, writers: usize, files: usize) -> Self {
        let turn = TURNS.acquire().await.unwrap();
        let cluster = Cluster::new(Shape { chunk_bytes: chunk_mib << 20, ..Shape::default() });
        let (directory, sizes) = ("/trial".to_owned(), "loguniform:1024:262144".parse().unwrap());
        let clients = if files == 1 { writers } else { 100 };
        let workload = Workload {
            directory,
            writers,
            clients,
            files,
            zipf: 1.0,
            sizes,
            content: load::Content::Random,
            seed: 1,
        };
        let crowd = Crowd::gather(&workload, || cluster.client()).await.unwrap();
        Self { cluster, crowd, _turn: turn }
    }

    /// Every writer appends flat out while `meanwhile` runs. Then all of it must be acknowledged.
    pub async fn rush(&mut self, in_flight: usize, meanwhile: impl AsyncFnOnce(&mut Cluster, &Window)) {
        self.offer(Offer::Closed { in_flight }, meanwhile).await;
    }

    pub async fn offer(&mut self, offer: Offer, meanwhile: impl AsyncFnOnce(&mut Cluster, &Window)) {
        let window = Arc::new(Window::starting_now(Duration::ZERO, TIMEOUT));
        tokio::join!(biased; self.crowd.run(offer, &window), async {
            meanwhile(&mut self.cluster, &window).await;
            window.cut_short();
        });
        assert_all_acknowledged(&window);
    }

    /// Keeps the file busy for a while, at little cost in disk.
    pub async fn trickle_until(&self, deadline: runtime::Instant) {
        let window = Arc::new(Window::starting_now(Duration::ZERO, deadline - runtime::now()));
        self.crowd.run(Offer::Open { mb_s: 2.0 }, &window).await;
        assert_all_acknowledged(&window);
    }

    /// Nothing is lost, torn, reordered, delivered twice or away from its offset, and no node has died by itself.
    pub async fn verify(&mut self) {
        let read_back = self.crowd.read_back((0..8).map(|_| self.cluster.client()).collect()).await.unwrap();
        assert!(read_back.is_verified(), "{read_back}");
        assert_eq!(self.cluster.exited(), []);
    }
}

/// Waits until this many more bytes have been acknowledged.
pub async fn acknowledged(window: &Window, bytes: u64) {
    let goal = window.figures().acked_bytes + bytes;
    while window.figures().acked_bytes < goal {
        assert!(!window.has_ended(), "appends have stalled, with {} waiting", window.figures().pending);
        runtime::sleep(Duration::from_millis(2)).await;
    }
}

fn assert_all_acknowledged(window: &Window) {
    let figures = window.figures();
    assert_eq!((figures.first_error, figures.pending), (None, 0));
}
