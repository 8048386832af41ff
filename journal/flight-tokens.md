# Flight's state belongs to a token

## The problem

A session belonged to its socket. Behind a proxy that speaks HTTP/2, clients without a handshake shared settings, and one client's `SET` shut those with a handshake out. Such a proxy also ends the stream of a client that has died just as a whole one, so half of an ADBC ingest was saved.

## The rules

1. A handshake opens a session. Any roles may share a socket.
2. A session with a transaction or settings serves only calls with its token. A call without a handshake that leaves such state is given the token, and the first call that shows it takes the session out of sharing.
3. Where a socket has several sessions, one that is idle for ten minutes ends.
4. An ingest needs a count or a commit, whoever sends it. ADBC can set no ingest option, so the count may be a header.

| option | why not |
|---|---|
| Let every idle token expire | A pool's idle connection would break after ten minutes, with no proxy in sight. A socket's only session ends with the socket, or by `idle_session_timeout`. |
| Give an expired token a new session if it had no state | It would lose its writes' claim to be read, in silence. |
| Refuse settings without a handshake | ADBC with an authorization header works, as it takes a token from any reply. |
| Give calls without a token a new session as soon as one has left state | A client that ignores the token would lose its time zone, or write outside its transaction, in silence. |
| Keep a token valid across sockets | A proxy could then spread one client's calls, but the session would outlive a client that has died with its socket. Not built. |

## What it costs

ADBC programs with `autocommit=True` that ingest must change. A client that logs in for each call holds up to 32 connections.

## What is left

Clients without a handshake share prepared statements and their order of writes on one socket. When one of them takes the session, the others' statements are gone (`26000`), and their next read need not cover their last write.
