//! Logins, encryption, and who may see what.

use crate::broker::{BROKER, Topic, variable};
use crate::*;

#[tokio::test]
#[ignore = "needs Kafka"]
async fn every_listener_is_read_and_no_password_is_shown() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    topic.send_numbers(0..1).await;
    run(
        &cluster,
        &["CREATE TABLE t (n int)", "CREATE USER ann PASSWORD 'pw'", "GRANT ALL ON t TO ann"],
    )
    .await;
    let (user, password) = (variable("_USER"), variable("_PASSWORD"));
    let trust = format!("tls_ca = '{}'", std::fs::read_to_string(variable("_CA")).unwrap());
    let login = |sasl| format!("sasl = '{sasl}', user = '{user}', password = '{password}'");
    let source = |name: &str, listener, options: &str| {
        let (brokers, topic) = (variable(listener), &topic.name);
        format!(
            "CREATE SOURCE {name} INTO t FROM KAFKA (brokers = '{brokers}', topic = '{topic}', format = 'json', {options})"
        )
    };
    for (name, listener, options) in [
        ("a", "_TLS", trust.clone()),
        ("b", "_SASL", format!("{}, tls = false", login("scram-sha-256"))),
        ("c", "_SASL_TLS", format!("{}, {trust}", login("plain"))),
        ("d", "_SASL_TLS", format!("{}, {trust}", login("SCRAM-SHA-512"))),
    ] {
        run(&cluster, &[&source(name, listener, &options)]).await;
    }
    catch_up(&cluster).await;
    assert_eq!(answer(&cluster, "SELECT count(*) FROM t").await, ["4"]);

    let mut shown = answer(&cluster, "TABLE system.sources").await;
    for sql in [
        // Its authority is unknown, and a login is encrypted unless it says otherwise.
        source("e", "_TLS", "tls = true"),
        source("e", "_SASL", &login("plain")),
        source("e", "", &format!("password '{password}'")),
        source("e", "", &format!("pasword = '{password}'")),
        "ALTER SOURCE d SET (password = 'wrong')".into(),
    ] {
        shown.push(refusal(&cluster, &sql).await);
    }
    let (idle, alter) = (cluster.connect(0).await, format!("SET (password = '{password}')"));
    idle.batch_execute(&format!("ALTER SOURCE d {alter}")).await.unwrap();
    shown.extend(answer(&cluster, "SELECT query FROM pg_stat_activity").await);
    let (restored, backup) = (one_node().await, cluster.dir.path().join("backup"));
    assert!(cluster.command(&["backup", backup.to_str().unwrap()]).status.success());
    shown.extend(
        [&backup.join("manifest.json"), &cluster.nodes[0].log]
            .map(|it| std::fs::read_to_string(it).unwrap()),
    );
    assert_eq!(shown.iter().find(|text| text.contains(&password)), None);

    let ann = harness::connect(&cluster.nodes[0].url_for("ann", "pw")).await.unwrap();
    for sql in [
        &source("e", "", "tls = false"),
        "DROP SOURCE a",
        "ALTER SOURCE a ACCEPT",
        "TABLE system.sources",
    ] {
        assert_eq!(ann.batch_execute(sql).await.unwrap_err().code().unwrap().code(), "42501");
    }

    assert!(restored.command(&["restore", backup.to_str().unwrap()]).status.success());
    await_text(&restored, "SELECT error FROM system.sources WHERE name = 'd'", "password").await;
    for name in ["b", "c", "d"] {
        run(&restored, &[&format!("ALTER SOURCE {name} {alter}")]).await;
    }
    topic.send_numbers(1..2).await;
    catch_up(&restored).await;
    assert_eq!(answer(&restored, "SELECT count(*), sum(n) FROM t").await, ["8 4"]);
}

#[tokio::test]
#[ignore = "needs Kafka"]
async fn a_private_key_among_certificates_is_neither_shown_nor_backed_up() {
    let _broker = BROKER.read().await;
    let (cluster, topic) = (one_node().await, Topic::new(1).await);
    let file = |name| {
        std::fs::read_to_string(std::path::Path::new(&variable("_CA")).with_file_name(name))
            .unwrap()
    };
    let (both, authority) = (file("broker.pem"), file("ca.pem") + &file("ca.key"));
    let tls = format!("tls_ca = '{authority}', tls_certificate = '{both}', tls_key = '{both}'");
    let source = topic.source(&format!("format = 'json', {tls}"));
    run(&cluster, &["CREATE TABLE t (n int)", &source.replace(&variable(""), &variable("_TLS"))])
        .await;
    let backup = cluster.dir.path().join("backup");
    assert!(cluster.command(&["backup", backup.to_str().unwrap()]).status.success());
    let manifest = std::fs::read_to_string(backup.join("manifest.json")).unwrap();
    for shown in [manifest, answer(&cluster, "TABLE system.sources").await.concat()] {
        let is_shown = |name| shown.contains(file(name).lines().nth(2).unwrap());
        assert_eq!(
            ["ca.key", "broker.key", "ca.pem", "broker.crt"].map(is_shown),
            [false, false, true, true]
        );
    }
}
