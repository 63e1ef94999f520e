//! Lets hyper and tonic spawn their connection tasks through an [`Environment`].

use crate::Environment;

impl<F> hyper::rt::Executor<F> for Environment
where
    F: Future + Send + 'static,
{
    fn execute(&self, future: F) {
        self.spawn(async move {
            future.await;
        });
    }
}
