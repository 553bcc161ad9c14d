//! Switches for comparing placement policies in one binary.

/// The value of the environment variable `X_NAME`, read once.
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("X_", $name)).map_or($default, |it| it.parse().expect("a number"))
        });
        *VALUE
    }};
}
