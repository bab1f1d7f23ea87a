//! Compares transports under a node's traffic to four peers. Run it with `scripts/emulate-links 2`:
//! `receive VARIANT` on host 1, and `send VARIANT` on host 0.

mod endpoint;

use std::{
    collections::{BTreeMap, HashMap},
    io::IoSliceMut,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use anyhow::Result;
use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use clap::{Parser, ValueEnum};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _, Interest},
    net::{TcpListener, TcpStream, UdpSocket},
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

const PEER_COUNT: u64 = 4;
const SHARD_BYTES: usize = 1_100;
const BLOCK_BYTES: usize = 64 << 10;
/// The size and the period in milliseconds of a control message, a batch and a proof.
const CLASSES: [(usize, u64); 3] = [(200, 100), (3 << 10, 25), (230 << 10, 2_000)];
const WARM_UP_MS: u64 = 6_000;
const DURATION_MS: u64 = 36_000;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Variant {
    /// One TLS connection with BBR for each class.
    Tcp,
    /// The shards of each class in turn on 16 such connections.
    TcpCoded,
    /// One QUIC stream for each message, with a window of at least 2 MiB.
    QuicStreams,
    /// Shards as QUIC datagrams, with BBR.
    QuicCodedBbr,
    /// Shards as QUIC datagrams, with a window of at least 2 MiB.
    QuicCoded,
    /// Encrypted shards on a UDP socket, without acknowledgements.
    UdpCoded,
}

#[derive(Parser)]
struct Arguments {
    role: String,
    variant: Variant,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Header {
    time_ms: u64,
    peer: u64,
    class: u64,
    block_index: u64,
}

fn read_clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The counts of source and repair shards of a block.
fn count_shards(class: u64, block_index: u64) -> (usize, usize) {
    let remaining_bytes = CLASSES[class as usize].0 - block_index as usize * BLOCK_BYTES;
    let source_count = remaining_bytes.min(BLOCK_BYTES).div_ceil(SHARD_BYTES);
    (source_count, 3 + (source_count + 2) / 5)
}

fn encode_message(peer: u64, class: u64, is_coded: bool) -> Result<Vec<Vec<u8>>> {
    let (time_ms, byte_count) = (read_clock_ms(), CLASSES[class as usize].0);
    let encode_header = |block_index, shard_index| {
        [time_ms, peer, class, block_index, shard_index].map(u64::to_le_bytes).concat()
    };
    if !is_coded {
        return Ok(vec![[encode_header(0, u64::MAX), vec![1; byte_count]].concat()]);
    }
    let mut pieces = Vec::new();
    for block_index in 0..byte_count.div_ceil(BLOCK_BYTES) as u64 {
        let (source_count, repair_count) = count_shards(class, block_index);
        let sources = vec![vec![1; SHARD_BYTES.min(byte_count)]; source_count];
        let repairs = reed_solomon_simd::encode(source_count, repair_count, &sources)?;
        for (shard, index) in sources.into_iter().chain(repairs).zip(0..) {
            pieces.push([encode_header(block_index, index), shard].concat());
        }
    }
    Ok(pieces)
}

#[derive(Default)]
struct Receiver {
    blocks: HashMap<Header, Option<BTreeMap<usize, Vec<u8>>>>,
    block_counts: HashMap<Header, usize>,
    delays_ms: [Vec<(u64, u64)>; 3],
}

impl Receiver {
    fn add_piece(&mut self, piece: &[u8]) -> Result<()> {
        let [time_ms, peer, class, block_index, shard_index] =
            std::array::from_fn(|index| u64::from_le_bytes(piece.as_chunks().0[index]));
        let header = Header { time_ms, peer, class, block_index };
        if shard_index != u64::MAX {
            let (source_count, repair_count) = count_shards(class, block_index);
            let block = self.blocks.entry(header).or_insert(Some(BTreeMap::new()));
            block.as_mut().map(|it| it.insert(shard_index as usize, piece[40..].to_vec()));
            let Some(shards) = block.take_if(|it| it.len() == source_count) else { return Ok(()) };
            let sources = shards.range(..source_count).map(|(index, it)| (*index, it));
            let repairs =
                shards.range(source_count..).map(|(index, it)| (index - source_count, it));
            reed_solomon_simd::decode(source_count, repair_count, sources, repairs)?;
            let count = self.block_counts.entry(Header { block_index: 0, ..header }).or_default();
            *count += 1;
            if *count < CLASSES[class as usize].0.div_ceil(BLOCK_BYTES) {
                return Ok(());
            }
        }
        self.delays_ms[class as usize].push((time_ms, read_clock_ms() - time_ms));
        Ok(())
    }
}

fn create_key() -> Result<LessSafeKey> {
    Ok(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &[1; 32])?))
}

fn add_piece(receiver: &Mutex<Receiver>, piece: &[u8]) -> Result<()> {
    receiver.lock().expect("no panic").add_piece(piece)
}

async fn receive_pieces(
    variant: Variant,
    address: SocketAddr,
    receiver: &'static Mutex<Receiver>,
) -> Result<()> {
    match variant {
        Variant::Tcp | Variant::TcpCoded => {
            let listener = TcpListener::bind(address).await?;
            let acceptor =
                tokio_rustls::TlsAcceptor::from(Arc::new(endpoint::create_tls_configs()?.0));
            loop {
                let accept = acceptor.accept(listener.accept().await?.0);
                tokio::spawn(async move {
                    let mut stream = accept.await?;
                    while let Ok(byte_count) = stream.read_u32().await {
                        let mut piece = vec![0; byte_count as usize];
                        stream.read_exact(&mut piece).await?;
                        add_piece(receiver, &piece)?;
                    }
                    anyhow::Ok(())
                });
            }
        }
        Variant::UdpCoded => {
            let socket = UdpSocket::bind(address).await?;
            let (state, key) = (quinn_udp::UdpSocketState::new((&socket).into())?, create_key()?);
            state.set_recv_buffer_size((&socket).into(), 4 << 20)?;
            let (mut buffer, mut meta) = (vec![0; 64 << 10], [quinn_udp::RecvMeta::default()]);
            loop {
                let read =
                    || state.recv((&socket).into(), &mut [IoSliceMut::new(&mut buffer)], &mut meta);
                socket.async_io(Interest::READABLE, read).await?;
                for datagram in buffer[..meta[0].len].chunks_mut(meta[0].stride) {
                    let nonce = Nonce::assume_unique_for_key([0; 12]);
                    add_piece(receiver, key.open_in_place(nonce, Aad::empty(), datagram)?)?;
                }
            }
        }
        _ => {
            let endpoint = endpoint::create_quic_endpoint(None, address)?;
            while let Some(incoming) = endpoint.accept().await {
                tokio::spawn(async move {
                    let connection = incoming.await?;
                    while let Ok(mut stream) = tokio::select! {
                        stream = connection.accept_uni() => stream,
                        () = async {
                            while let Ok(datagram) = connection.read_datagram().await {
                                add_piece(receiver, &datagram).ok();
                            }
                        } => return anyhow::Ok(()),
                    } {
                        tokio::spawn(async move {
                            add_piece(receiver, &stream.read_to_end(1 << 20).await?)
                        });
                    }
                    Ok(())
                });
            }
            Ok(())
        }
    }
}

async fn connect_tcp(
    address: SocketAddr,
    mut pieces: mpsc::UnboundedReceiver<Vec<u8>>,
) -> Result<()> {
    let socket = TcpStream::connect(address).await?;
    socket2::SockRef::from(&socket).set_tcp_congestion(b"bbr")?;
    socket.set_nodelay(true)?;
    let connector = tokio_rustls::TlsConnector::from(Arc::new(endpoint::create_tls_configs()?.1));
    let mut stream = connector.connect(endpoint::SERVER_NAME.try_into()?, socket).await?;
    while let Some(piece) = pieces.recv().await {
        stream.write_all(&[&(piece.len() as u32).to_be_bytes()[..], &piece].concat()).await?;
        stream.flush().await?;
    }
    std::future::pending().await
}

async fn send_to_peer(
    variant: Variant,
    address: SocketAddr,
    peer: u64,
    start: Instant,
) -> Result<()> {
    let local_address = SocketAddr::from(([0; 4], 0));
    let stripe_count = if variant == Variant::TcpCoded { 16 } else { 1 };
    let (mut stripes, mut stripe_index, mut quic) = (Vec::new(), 0, None);
    let socket = UdpSocket::bind(local_address).await?;
    let (state, key) = (quinn_udp::UdpSocketState::new((&socket).into())?, create_key()?);
    state.set_send_buffer_size((&socket).into(), 4 << 20)?;
    match variant {
        Variant::Tcp | Variant::TcpCoded => stripes.resize_with(3 * stripe_count, || {
            let (sender, receiver) = mpsc::unbounded_channel();
            tokio::spawn(connect_tcp(address, receiver));
            sender
        }),
        Variant::UdpCoded => {}
        _ => {
            let window = (variant != Variant::QuicCodedBbr).then_some(2 << 20);
            let endpoint = endpoint::create_quic_endpoint(window, local_address)?;
            quic = Some(endpoint.connect(address, endpoint::SERVER_NAME)?.await?);
        }
    }
    let is_coded = !matches!(variant, Variant::Tcp | Variant::QuicStreams);
    for time_ms in (0..DURATION_MS).step_by(25) {
        sleep_until(start + Duration::from_millis(time_ms)).await;
        for class in (0..3).filter(|class| time_ms % CLASSES[*class].1 == 0) {
            let pieces = encode_message(peer, class as u64, is_coded)?;
            if variant == Variant::UdpCoded {
                for batch in pieces.chunks(16) {
                    let mut contents = Vec::new();
                    for mut piece in batch.iter().cloned() {
                        let nonce = Nonce::assume_unique_for_key([0; 12]);
                        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut piece)?;
                        contents.append(&mut piece);
                    }
                    let transmit = quinn_udp::Transmit {
                        destination: address,
                        ecn: None,
                        segment_size: Some(contents.len() / batch.len()),
                        contents: &contents,
                        src_ip: None,
                    };
                    state.try_send((&socket).into(), &transmit)?;
                }
                continue;
            }
            for piece in pieces {
                match quic.clone() {
                    Some(connection) if is_coded => connection.send_datagram(piece.into())?,
                    Some(connection) => drop(tokio::spawn(async move {
                        anyhow::Ok(connection.open_uni().await?.write_all(&piece).await?)
                    })),
                    None => {
                        stripe_index = (stripe_index + 1) % stripe_count;
                        stripes[class * stripe_count + stripe_index].send(piece).ok();
                    }
                }
            }
        }
    }
    std::future::pending().await
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { role, variant } = Arguments::parse();
    let address = SocketAddr::from(([10, 99, 0, 2], 7_000 + variant as u16));
    let (start, start_ms) = (Instant::now() + Duration::from_secs(4), read_clock_ms() + 4_000);
    let receiver: &Mutex<Receiver> = Box::leak(Box::default());
    if role == "send" {
        sleep(Duration::from_millis(300)).await;
        (0..PEER_COUNT)
            .for_each(|peer| drop(tokio::spawn(send_to_peer(variant, address, peer, start))));
    } else {
        tokio::spawn(receive_pieces(variant, address, receiver));
    }
    sleep_until(start + Duration::from_millis(DURATION_MS + 5_000)).await;
    let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    print!(
        "{variant:?} {role}: {} ms of CPU",
        cpu_time.tv_sec * 1_000 + cpu_time.tv_nsec / 1_000_000
    );
    for (samples, (_, period_ms)) in
        receiver.lock().expect("no panic").delays_ms.iter().zip(CLASSES)
    {
        let samples = samples.iter().filter(|sample| sample.0 + 12 >= start_ms + WARM_UP_MS);
        let mut delays_ms = Vec::from_iter(samples.map(|sample| sample.1));
        delays_ms.sort_unstable();
        let (count, expected) =
            (delays_ms.len(), PEER_COUNT * (DURATION_MS - WARM_UP_MS) / period_ms);
        if count > 0 {
            print!(
                "; {} / {} ms, {count} of {expected}",
                delays_ms[count / 2],
                delays_ms[count * 99 / 100]
            );
        }
    }
    println!();
    Ok(())
}
