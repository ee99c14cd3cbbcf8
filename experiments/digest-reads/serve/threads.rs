//! The threads that light readers' connections move to.
//!
//! A tick is little work in many steps, so on shared threads most of its cost is waking them and
//! moving its state between their caches. Here a bucket's readers, batches and links stay on one
//! thread, which takes up all that has come every few milliseconds. journal/light-cost.md has the gains.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use lantern_protocol::Bucket;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio_rustls::server::TlsStream;

/// How long a thread that has run out of work lets more gather.
const PAUSE: Duration = Duration::from_millis(2);
/// Tasks that run between two looks at the sockets.
const TASKS_IN_A_ROW: u32 = 512;

/// Each starts with its first reader, and ends when this is dropped.
pub(crate) struct Threads(Vec<Mutex<Option<Thread>>>);

struct Thread {
    runtime: Handle,
    _running: oneshot::Sender<()>,
}

impl Threads {
    pub fn new(count: usize) -> Self {
        Self((0..count).map(|_| Mutex::default()).collect())
    }

    /// Goes on with the connection on its bucket's thread.
    pub fn hand_over<F: Future<Output: Send> + Send + 'static>(
        &self,
        bucket: Bucket,
        mut stream: TlsStream<TcpStream>,
        serve: impl FnOnce(TlsStream<TcpStream>) -> F,
    ) -> io::Result<()> {
        let runtime = match &mut *self.0[usize::from(bucket.0) % self.0.len()].lock() {
            Some(thread) => thread.runtime.clone(),
            none => none.insert(Thread::start()?).runtime.clone(),
        };
        let (socket, _inside) = (stream.get_mut().0, runtime.enter());
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        runtime.spawn(serve(stream));
        Ok(())
    }
}

impl Thread {
    /// It inherits the priority of the serving thread that starts it.
    fn start() -> io::Result<Self> {
        const NAME: &str = "serve-light";
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(4)
            .thread_name(NAME)
            .event_interval(TASKS_IN_A_ROW)
            .on_thread_park(|| std::thread::sleep(PAUSE))
            .enable_all()
            .build()?;
        let (handle, (_running, dropped)) = (runtime.handle().clone(), oneshot::channel());
        let run = move || _ = runtime.block_on(dropped);
        std::thread::Builder::new().name(NAME.into()).spawn(run)?;
        Ok(Self {
            runtime: handle,
            _running,
        })
    }
}
