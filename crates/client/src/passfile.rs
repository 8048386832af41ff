//! libpq's password file: lines of `host:port:database:user:password`, where `*` matches anything.

use tokio_postgres::Config;
use tokio_postgres::config::Host;

const DEFAULT_PORT: u16 = 5432;

/// A line that gives a user's password for every server.
pub fn line(user: &str, password: &str) -> String {
    let escape = |text: &str| text.replace('\\', "\\\\").replace(':', "\\:");
    format!("*:*:*:{}:{}\n", escape(user), escape(password))
}

/// The password on the first line that matches.
pub fn find(text: &str, config: &Config) -> Option<String> {
    let host = match config.get_hosts().first() {
        Some(Host::Tcp(host)) => host,
        _ => "localhost",
    };
    let port = config.get_ports().first().unwrap_or(&DEFAULT_PORT).to_string();
    let user = config.get_user()?;
    let wanted = [host, &port, config.get_dbname().unwrap_or(user), user];
    let matches = |fields: &Vec<String>| {
        fields.iter().zip(wanted).all(|(field, wanted)| field == "*" || field == wanted)
    };
    let lines = text.lines().filter(|line| !line.starts_with('#')).map(fields);
    lines.filter(matches).find_map(|fields| fields.into_iter().nth(wanted.len()))
}

fn fields(line: &str) -> Vec<String> {
    let (mut fields, mut field, mut letters) = (Vec::new(), String::new(), line.chars());
    while let Some(letter) = letters.next() {
        match letter {
            ':' => fields.push(std::mem::take(&mut field)),
            '\\' => field.push(letters.next().unwrap_or(letter)),
            _ => field.push(letter),
        }
    }
    fields.push(field);
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_that_matches_gives_the_password() {
        let text = format!("#*:*:*:*:no\n*\nh:2:*:ann:no\nh:1:d:bo:own\n{}", line("ann", r"a:b\c"));
        let find = |url: &str| find(&text, &url.parse().unwrap());
        assert_eq!(find("postgresql://ann@h:1/d").as_deref(), Some(r"a:b\c"));
        assert_eq!(find("postgresql://bo@h:1/d").as_deref(), Some("own"));
        assert_eq!(find("postgresql://bo@h:1/other"), None);
    }
}
