# The console

## The problem

The console must come from the binary, work on any node and at 600 of them, and show users' names and
data without running them. It also gives a browser a way to run SQL, and a browser does what any site
tells it to. A node on loopback has no password, so that is where the danger is greatest.

## One endpoint, and it is SQL

| option | outcome |
|---|---|
| A JSON endpoint for each page. | Not built. Each would be a second way to data, and roles would have to guard every one. |
| Only `POST /sql`, through the gateway's ordinary connection. | Chosen. Whatever guards SQL guards the console. |

The price is that whatever a page wants must be a table. Two things were not: lineage, which is now the
standard `information_schema.view_table_usage`, and what a running query has exchanged, now in
`system.queries`. Both serve `psql` users too.

## The login

| option | outcome |
|---|---|
| A session cookie. | Not built. The browser sends it by itself, and cookies ignore ports, so every other service on the host would get it. |
| The browser's own Basic prompt. | Not built. The browser then sends the password by itself too. |
| SCRAM in the page. | Not built. Browsers offer their cryptography only over TLS or on loopback, where it is least needed. |
| The page holds the password and sends it with each request. | Chosen. It is the check that Flight already has, and now the same function. A reload asks again. |

Without a password, three checks stand in: the body must be JSON, the browser must not call the request
another site's, and the host must be a loopback name. The last is against a site that points its own name
at 127.0.0.1, which passes the other two.

## No build step

A framework or a chart library would have put either Node.js into `cargo build` or someone else's code
into the repository. The pages are plain modules, checked by TypeScript in strict mode from JSDoc. They
make elements with one helper that knows only text nodes and attributes, and the page's policy demands
Trusted Types and allows none, so in Chromium any later use of `innerHTML` throws.

## What we checked, and what we did not

The tests run Chromium against real nodes in about 12 s. A view there is named with markup, quotes, `/`,
`#` and `%`. For 600 nodes and 12,000 regions, the test swaps the two tables' names for generated rows and
lets a real node answer. That tests the page and the endpoint, but not what the coordinator pays.

Looking at the pages changed them. At 600 nodes the list began with 15 healthy ones, so the unwell now
come first. The list of statements first hid its own query by a marker word, with which any statement
could have hidden. It now leaves out only its exact text.

## Where a syntax error is

Every client should point at the place, and our errors are only a code and a message. A third field would change a type that nodes store and send.
So the message ends with `at character N`, as in PostgreSQL's log. The two protocols that have a field for it take it off again, and Flight leaves it in the text.
The parser makes and drops many errors as it tries alternatives, so they carry a byte offset, and characters are counted once, at the end.
