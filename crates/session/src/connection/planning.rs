//! The memory for parsing and planning a long text, which is taken from that for queries.
//! What a statement [writes out](written_out) has as much again.

use tidemark_base::{Budget, Code, Reservation, Result, env};
use tidemark_sql::lexer::{Lexer, Token};
use tidemark_sql::written_out::{self, Need};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::{MEMORY_PATIENCE, lists, offload};
use tidemark_sql::statement;

/// A text's long literals are also in its syntax and in its plan.
const TEXT_COPIES: usize = 3;

/// About how much memory a text takes within this budget.
pub(super) fn bytes_for(sql: &str, budget: &Budget) -> Result<usize> {
    let bytes = statement::planning_bytes(sql)? + TEXT_COPIES * sql.len();
    let for_lists = lists::bytes_for(listed_values(sql)).unwrap_or(0);
    Ok(bytes.max((bytes + for_lists).min(lists::most_bytes(budget))))
}

/// The values of the lists that are written as in `ANY('{1,2}')`.
fn listed_values(sql: &str) -> usize {
    let (mut lexer, mut values, mut is_listing) = (Lexer::new(sql), 0, false);
    loop {
        is_listing = match lexer.next() {
            Token::End => return values,
            Token::Word(word) => {
                let is = |it: &&str| word.eq_ignore_ascii_case(it);
                ["any", "all", "some"].iter().any(is) || is_listing && is(&"cast")
            }
            Token::Symbol(b'(') => is_listing,
            Token::Text(list) | Token::Escaped(list) | Token::Verbatim(list) if is_listing => {
                values += list.bytes().filter(|&it| it == b',').count();
                false
            }
            _ => false,
        }
    }
}

/// Where long texts wait for memory, in the order in which they came. It has when one last got some.
#[derive(Default)]
pub struct Queue(Mutex<Option<Instant>>);

impl Queue {
    /// Fails with `53200` only once the queue has stood still for a while.
    pub(super) async fn reserve(&self, budget: &Budget, bytes: usize) -> Result<Reservation> {
        let refusal = || {
            Code::OUT_OF_MEMORY.error(format!(
                "out of memory: planning this SQL takes about {bytes} bytes; \
                 send many rows with COPY"
            ))
        };
        // One that fits is not held up by a larger one.
        match budget.try_reserve(bytes) {
            Err(_) if bytes <= budget.limit_bytes() => {}
            outcome => return outcome.map_err(|_| refusal()),
        }
        let (came, mut moved) = (Instant::now(), self.0.lock().await);
        let deadline = moved.map_or(came, |at| at.max(came)) + MEMORY_PATIENCE;
        let memory = timeout_at(deadline, budget.reserve(bytes)).await.map_err(|_| refusal())??;
        *moved = Some(Instant::now());
        Ok(memory)
    }
}

/// Where statements are bound. They hold its memory only meanwhile, so no query keeps them waiting.
pub struct Binding {
    budget: Budget,
    queue: Queue,
}

impl Binding {
    pub fn beside(queries: &Budget) -> Self {
        Self { budget: Budget::new("planning", queries.limit_bytes()), queue: Queue::default() }
    }

    /// Calls `bind`, on another thread unless it is quick. If that lacks memory it gives up all that it
    /// has, waits for more, and begins again.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        is_quick: bool,
        bind: impl FnOnce() -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let mut memory = self.budget.charge(0);
        loop {
            let (bind, is_inline) = (bind.clone(), is_quick && memory.bytes() == 0);
            let attempt = move || Ok(written_out::within(memory, bind));
            let need = match if is_inline { env::contain(attempt) } else { offload(attempt).await }?
            {
                Ok(outcome) => return outcome,
                Err(need) => need,
            };
            // It waits for up to twice as much, so that it begins again only a few times.
            let ample = Need { catalog_bytes: 2 * need.catalog_bytes + need.view_bytes, ..need };
            let bytes = ample.bytes_of(self.budget.limit_bytes());
            memory = Box::pin(self.queue.reserve(&self.budget, bytes)).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_text_waits_for_as_long_as_those_before_it_get_their_memory() {
        let (queue, budget) = (Queue::default(), Budget::new("tests", 10));
        let plan = async |_| {
            let _memory = queue.reserve(&budget, 6).await?;
            sleep(MEMORY_PATIENCE / 2).await;
            Result::<()>::Ok(())
        };
        assert_eq!(join_all((0..20).map(plan)).await, vec![Ok(()); 20]);

        let (_held, started) = (budget.charge(5), Instant::now());
        let refusals = join_all((0..20).map(plan)).await;
        assert!(refusals.into_iter().all(|it| it.unwrap_err().code == Code::OUT_OF_MEMORY));
        assert!(started.elapsed() < 2 * MEMORY_PATIENCE);
    }
}
