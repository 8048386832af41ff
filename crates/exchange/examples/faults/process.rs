//! Child processes: this program again, in a role. Each obeys commands on its standard input,
//! answers each with a report, and exits when that input closes.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::roles::{Actor, Command, Load, Report, Role};

const ROLE_VARIABLE: &str = "TIDEMARK_FAULT_ROLE";
/// Sets reports apart from what a test harness prints.
const REPORT_MARK: &str = "report: ";

pub struct Process {
    child: Child,
    commands: ChildStdin,
    reports: BufReader<ChildStdout>,
}

impl Process {
    pub fn spawn(load: Load, role: Role) -> Self {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        if cfg!(test) {
            command.args(["--exact", "tests::child", "--ignored", "--nocapture"]);
        }
        command.env(ROLE_VARIABLE, serde_json::to_string(&(load, role)).unwrap());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (commands, reports) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        Self { child, commands, reports: BufReader::new(reports) }
    }

    pub fn ask(&mut self, command: Command) -> Report {
        writeln!(self.commands, "{}", serde_json::to_string(&command).unwrap()).unwrap();
        let mut lines = (&mut self.reports).lines().map(Result::unwrap);
        let report = lines.find_map(|line| Some(line.split_once(REPORT_MARK)?.1.to_owned()));
        serde_json::from_str(&report.expect("a child process has exited")).unwrap()
    }

    pub fn signal(&self, signal: Signal) {
        kill(self.pid(), signal).unwrap();
    }

    pub fn wait_until_frozen(&self) {
        let status = waitpid(self.pid(), Some(WaitPidFlag::WUNTRACED)).unwrap();
        assert!(matches!(status, WaitStatus::Stopped(..)), "a child process has exited");
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.child.id() as i32)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

/// Returns only if this process is not a child.
pub fn play_role_if_child() {
    let Ok(role) = std::env::var(ROLE_VARIABLE) else { return };
    let (load, role) = serde_json::from_str(&role).unwrap();
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(1);
    }));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let mut actor = runtime.block_on(Actor::start(load, role));
    let _context = runtime.enter();
    for line in std::io::stdin().lines() {
        let command = serde_json::from_str(&line.unwrap()).unwrap();
        println!("{REPORT_MARK}{}", serde_json::to_string(&actor.report(&command)).unwrap());
        actor.obey(command);
    }
    std::process::exit(0);
}
