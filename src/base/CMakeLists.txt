add_component(base DEPENDS fmt::fmt spdlog::spdlog PkgConfig::ISAL Threads::Threads)
