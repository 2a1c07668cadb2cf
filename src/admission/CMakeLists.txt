add_component(admission tideline_model absl::node_hash_map)
