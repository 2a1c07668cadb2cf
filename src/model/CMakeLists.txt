add_component(model tideline_base)
