FROM shipments WHERE tracking_code='FX0123456789ABCDEF'
