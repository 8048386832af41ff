//! The sessions of one socket, by their tokens.
//!
//! Each handshake opens one. A role's calls without a token share another, until one of them leaves state
//! there and takes its token. No client says when it leaves, and a proxy keeps its socket. So where a
//! socket has several sessions, idle ones expire.

use std::collections::HashMap;
use std::time::Duration;

use tidemark_catalog::access::User;
use tokio::time::Instant;

pub const MAX_IDLE: Duration = Duration::from_secs(600);
/// Beyond so many, a new session displaces one that has no state, as some clients log in for each call.
const MANY: usize = 32;

pub struct Tokens<S> {
    all: HashMap<String, Entry<S>>,
}

struct Entry<S> {
    user: User,
    session: S,
    /// Whether calls without a token get it.
    is_shared: bool,
    used_at: Instant,
}

impl<S> Default for Tokens<S> {
    fn default() -> Self {
        Self { all: HashMap::new() }
    }
}

impl<S: Clone> Tokens<S> {
    pub fn add(&mut self, token: String, (user, session): (User, S), is_shared: bool) {
        self.all.insert(token, Entry { user, session, is_shared, used_at: Instant::now() });
    }

    /// A caller that shows a shared session's token has it to itself from then on.
    pub fn claim(&mut self, token: &str) -> Option<(User, S)> {
        let own = self.all.get_mut(token)?;
        (own.is_shared, own.used_at) = (false, Instant::now());
        Some((own.user.clone(), own.session.clone()))
    }

    pub fn shared_by(&mut self, user: &User) -> Option<S> {
        let own = self.all.values_mut().find(|it| it.is_shared && it.user == *user)?;
        own.used_at = Instant::now();
        Some(own.session.clone())
    }

    pub fn shared(&self) -> Vec<S> {
        self.all.values().filter(|it| it.is_shared).map(|it| it.session.clone()).collect()
    }

    pub fn is_crowded(&self) -> bool {
        self.all.len() >= MANY
    }

    /// Takes out the session that has been idle longest, of those that can be spared.
    pub fn displace(&mut self, is_spare: impl Fn(&S) -> bool) -> Option<S> {
        let spare = self.all.iter().filter(|it| is_spare(&it.1.session));
        let token = spare.min_by_key(|it| it.1.used_at)?.0.clone();
        self.all.remove(&token).map(|it| it.session)
    }

    /// Whether a session is to end. A socket's only one lasts as long as that does.
    pub fn has_expired(&mut self, token: &str, is_busy: impl Fn(&S) -> bool) -> bool {
        let is_alone = self.all.len() == 1;
        let Some(own) = self.all.get_mut(token) else { return true };
        if is_busy(&own.session) {
            own.used_at = Instant::now();
        }
        !is_alone && own.used_at.elapsed() > MAX_IDLE
    }

    /// Says whether it was the last.
    pub fn remove(&mut self, token: &str) -> bool {
        self.all.remove(token).is_some() && self.all.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_idle_token_expires_unless_it_is_its_sockets_only_one() {
        let (mut tokens, is_busy) = (Tokens::default(), |it: &&str| *it == "busy");
        let all = ["left", "used", "busy"];
        tokens.add("left".into(), (User::tidemark(), "left"), false);
        advance(2 * MAX_IDLE).await;
        assert!(!tokens.has_expired("left", is_busy));
        all[1..].iter().for_each(|&it| tokens.add(it.into(), (User::tidemark(), it), false));
        advance(2 * MAX_IDLE).await;
        tokens.claim("used");
        assert_eq!(all.map(|it| tokens.has_expired(it, is_busy)), [true, false, false]);
    }
}
