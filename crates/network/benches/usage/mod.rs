//! The resource usage of this process on Linux.

fn read_process_field(file_name: &str, index: usize) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}")).unwrap();
    text.split(' ').nth(index).unwrap().parse().unwrap()
}

pub fn read_resident_kib() -> f64 {
    4.0 * read_process_field("statm", 1)
}

pub fn read_cpu_seconds() -> f64 {
    (read_process_field("stat", 13) + read_process_field("stat", 14)) / 100.0
}
