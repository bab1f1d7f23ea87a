//! Forwards IPv4 packets between TUN devices, with delay, loss and a rate limit. It needs no `netem`,
//! which some kernels lack. `scripts/emulate-links` moves the devices into network namespaces.
//!
//! Device `host<i>` has the address `10.99.0.<i + 1>`. The last device is the client's, whose packets
//! pass unchanged in both directions.

mod link;

use clap::Parser;

#[derive(Parser)]
struct Arguments {
    /// The number of devices, apart from the client's.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..250))]
    host_count: u8,
    #[command(flatten)]
    conditions: link::Conditions,
}

#[cfg(not(target_os = "linux"))]
fn main() -> anyhow::Result<()> {
    anyhow::bail!("the emulator needs Linux")
}

#[cfg(target_os = "linux")]
fn main() -> anyhow::Result<()> {
    use std::{
        sync::mpsc,
        thread,
        time::{Duration, Instant},
    };

    use anyhow::Context as _;

    const UDP_PROTOCOL: u8 = 17;
    /// Packets that are due within this time share one wakeup.
    const MIN_SLEEP: Duration = Duration::from_micros(500);

    let Arguments { host_count, conditions } = Arguments::parse();
    let client_index = usize::from(host_count);
    let devices = (0..=client_index)
        .map(|index| tun_rs::DeviceBuilder::new().name(format!("host{index}")).build_sync())
        .collect::<Result<Vec<_>, _>>()
        .context("cannot create the TUN devices")?;
    let devices = &devices;
    thread::scope(|scope| {
        for (source_index, device) in devices.iter().enumerate() {
            let (sender, receiver) = mpsc::channel::<(Instant, usize, Vec<u8>)>();
            scope.spawn(move || {
                for (arrival_time, target_index, packet) in receiver {
                    if let Some(delay) = arrival_time.checked_duration_since(Instant::now()) {
                        thread::sleep(delay.max(MIN_SLEEP));
                    }
                    devices[target_index].send(&packet).ok();
                }
            });
            scope.spawn(move || {
                let (mut link, mut buffer) =
                    (link::Link::new(conditions, Instant::now()), [0; 2_048]);
                while let Ok(byte_count) = device.recv(&mut buffer) {
                    let packet = &buffer[..byte_count];
                    let Some(&[10, 99, 0, host_number @ 1..=255]) = packet.get(16..20) else {
                        continue;
                    };
                    let target_index = usize::from(host_number) - 1;
                    let Some(target) = devices.get(target_index) else { continue };
                    let properties = (byte_count, packet[9] == UDP_PROTOCOL);
                    if source_index == client_index || target_index == client_index {
                        target.send(packet).ok();
                    } else if let Some(time) =
                        link.transmit_packet(Instant::now(), properties, &mut rand::rng())
                    {
                        sender.send((time, target_index, packet.to_vec())).ok();
                    }
                }
            });
        }
    });
    Ok(())
}
